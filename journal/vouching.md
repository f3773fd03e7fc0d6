# Who may say that a counter is sound

**Problem.** Under emulation, a 2 s freeze with the daemon down left readers SYNCED and 2 s wrong for 1.5 s. No check from inside can see it:
the counter is the only clock that a reader has. The same holds for the crystal. A counter that fits one line for a minute may still wander later.

**Options.** They were weighed on paper, since each fails on a case that is known.

| Option | Why not |
|---|---|
| Trust a guest whose CPUID says KVM and an invariant TSC | A KVM guest's TSC still jumps at a restore or a migration, and a hypervisor can report any flags |
| Trust a guest once it has seen a marker | That was what the doctor of 0.2.0 did. One mark by hand says nothing of the next pause |
| Rely on the host's published time | It stands still while the daemon is down, and hides any freeze shorter than its period |
| A setting that every user must give | Safe, but everyone would copy it from the README, and then it means nothing |
| Ask whoever is in a position to know | Chosen |

Three parties can know. The host knows how it launched a VM, and says so in the region. A process that reads the bare TSC under the daemon's own kernel
has the host's counter itself; the two compare boot ids, since regions can also be files on a shared file system. The operator knows the rest.

**One pure function.** `vouch()` takes what each party says and is run at every wake-up, so a launch that is withdrawn, or a host that leaves the `tsc` clock source,
takes effect in the next round with no code of its own. It returns the cause beside the verdict, which lets the doctor give each cause its own fix.

**What nobody can override.** The operator's word counts for nothing against a TSC that the guest's kernel has withdrawn, a suspend that has been announced, or,
for the oscillator, a steered reference. Those are facts that the agent holds, not things that it is ignorant of.

**Replaced regions.** A vouched guest is only as safe as the file that its marker is in. A mapping outlives the file's name, so after `rm` and a new `provision`,
marks went to a file that nobody watched. Whoever removes a region now voids it. For one that was deleted by hand while no daemon ran, `provision` and `mark` look
through `/proc` for processes that still map it, and open it again through the descriptor that an agent or QEMU holds. A second, hidden link to every region would
have been simpler, but `rm -r` takes that too, and outside the folder it would pin memory for ever.

Our first version called any process with an unreachable old file stranded. A test that marked a guest just after its agent had mended the region then failed: the daemon
still had the old file mapped, for one more tick. Readers that have not read since are in the same state. Both move on by themselves, so neither counts now.
