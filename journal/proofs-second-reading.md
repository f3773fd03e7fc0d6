# A second reading of the proofs and attempts

A bug may stay open only after a real attempt or a proof, which someone else has judged. Here is one verdict for each of the README's known issues, as of d040237a. A later reader judged the rows that were new or not accepted, and some that had grown, as of 1afb68ea. Each name is a file in [bugs/](bugs).
The verdicts are model-labelled, by readers that wrote none of the code, from those files and the code. Nothing was run for them, so the files' measurements, and what they say of other programs, are taken as given.

A *proof* shows that no fix can be whole without breaking a promise. A *real attempt* was built and run, and leaves room for a better idea. A row is not accepted if a plain case of it has neither.

## Accepted as a proof

**unannounced-jump-is-synced-and-wrong.** Between two rounds, a counter that jumped reads like one that ran. That proves that some wrong time exists. Its length is a choice of the rate of rounds.

**large-step-of-rate-outruns-a-round-trip.** Between rounds a reader has only the counter, so the excess is the step times the gap, whatever the design.

**moved-tsc-is-seen-only-afterwards.** The marker would have to come first, and Linux tells of each of these events only afterwards.

**upgrade-checks-the-reference-coarsely.** In what 0.6.0 leaves, a small fault and a plain slew are the same. Doubting every upgrade was built, and dropped every guest.

**translation-lags-a-step.** The guest's memory cannot change before something on the host has run, and a step may have any size. Only the 20 ms is a choice.

**slight-breach-misleads-deadlines.** A small enough excess gives the same looks as a sound clock for any length of time. The one cure, a wider bound for all, was built, and cut the reach of a SYNCED deadline from 0.7 s to 70 ms.

**bridge-cannot-see-between-steps.** A stamp is a bare number, and the kernel's notice has neither a count nor a size, so both passes give the bridge the same input. The only safe rule ends a bridge at its first step.

**jump-back-without-a-date.** What is left concerns observers. After such a jump, a true record of an observer's reading looks like a false one. To believe it would let any user stop the clock.

**member-can-move-the-clock.** An honest reading in a leap writes the same word as a false one, and order forbids ignoring it.

**handles-disagree-after-a-loss.** No file that the packaged agent can reach has seen the time that was read. An agent with all of root's rights could narrow that, by reading the lost ceiling through `/proc`.

**both-copies-lost-unreported.** Two empty disks and a new region are a first start, and any witness is one more copy.

**earlier-agents-save-is-outranked.** One of the histories runs only programs of 0.4.0, which no change here can reach.

**audit-misses-a-late-follower.** The witnesses that the first proof left out are now asked. What remains needs the state folder to be lost too. With `daemon.lock` also gone, that is a first launch in every file.
With the lock left, an agent without root has the daemon's doubt but no means to end it. To say good there is a choice.
It is proved for a change of both `name` and `clock` too: guests may share a state folder, so a new guest leaves the same files. The old name's audit is not good.

**transparent-clock-cannot-be-asked.** Such a ptp4l answers nothing, so it looks like one whose replies cannot arrive. Calling both unknown was built, and gave a false all-clear.

**daemon-with-no-priority-misses-its-guests.** A bare hand-over on one core took 2.62 µs at best, and SYNCED needs 1.87. That holds for the hardware that was measured.

**lucky-guest-enters-too-soon.** With delays that are drawn afresh, no finite trial rules out a run of slow ones. A longer trial was built, and left all 9 dropouts. Their number is a choice: it rose when the 3 s were put first.

**clock-drifts-through-a-wide-proof.** Two truths inside the proof cross, and no reading stays on the right side of both. Leaving the proof first was built, and only hid the crossing.

**undated-leap-takes-twice-its-length.** Order needs a leap that was read, so no clock is SYNCED before the reference has caught up. The factor of two is a choice, so that timers go on.
A false trail holds the same word as a true one, so order forbids ignoring it too.

**wide-envelope-is-never-synced.** A true bound must grow by the declared step, and so passes 1 µs before the next round.

**handle-that-dropped-root-never-follows.** A thread cannot read its own filter, so the library cannot know whether asking for the region would kill it.

**inherited-watch-takes-the-notice.** An `epoll` set from before the fork shows both processes one timer, and a slow parent looks like one that has left. A new timer at the fork was built, and broke programs that become daemons.

**detach-leaves-controllers.** A VM that had those ports as spares, and one that had none, have the same definition.

**run-direct-deadlines-are-not-moved.** No code of ours runs between such a program and the kernel, and the two clocks cannot be kept equal.

**run-second-loop-finds-itself-late.** Two deadlines that are apart cannot both be on time at one tick of one clock. Passing the delay on to timed waits was built, and broke plain time-outs.

**stranded-handle-stands.** To a handle that can open neither new file, time that passed looks like a leap that was marked in the new region. Running on after the handover was built, and gave leads of up to 10.5 s.

**host-is-good-beside-a-vm-with-no-region.** Without root, a guest that was shut down in the outage and one whose application runs on leave the same files. Doubting both was built, and left the host unknown after each such shutdown.
With the state folder lost too, it is a new host in every file. A change of `regions` has only a real attempt: a search by the link to the logs mended one case of two. Left to try: note the last folder in the state folder.

**small-jump-passes-for-drift.** An exchange sees only the sum of a jump and the drift, so any rule that confirms a holdover passes some jump. A stricter one was built, and passed two of eight. The 1 µs is a choice.

**remove-deletes-a-region-in-use.** The daemon of 0.6.0 defeats every lease, and the owner cannot look into root's processes. So a free region looks like a paused VM's. Making that daemon let go was tried, and took a guest's bound.

## Accepted as a real attempt

**own-oscillator-is-wrong-for-longer.** The fix took 67 late jumps of 80 down to none in a crowd, and 61 down to 2 on a full host. Twice the rate was measured too. An agent that is not run cannot look. The limits of 39 and 488 are choices.

**synced-on-lost-files.** Looking during a silence took 30 s down to 0.75. Both ways to learn of it in every read were run in experiments/lost_name: one costs more than the bound, and the other interrupts the program's own calls.
A handle that can see nothing has only its memory, which is the same as in a plain outage.

**lent-region-can-be-reopened.** Lending nothing to the owner's user was built, and would have taken the clock from ordinary containers. That an owner cannot be kept out in another way is sound.

**system-clock-lags-a-slew-of-the-host.** Four rates of feed were measured, and a faster one was kept. For fast slews it is also proved, since the error is the change times the delay.
It begins at about 4 ppm, which is within what the promises assume. Three values of `maxsamples` were run for that, and none held 1 µs.

**fed-guest-leaps-apart-from-its-host.** Three patches were run. One loses the TAI offset. One sets it, against the promise to set no system clock, and still misses a step 6 s before midnight. The third changes nothing where the time zone files are up to date.

**member-reads-below-an-observer.** The trail closed the common case. For a counter that goes back it is proved, as for jump-back-without-a-date. Left to try for containers: the agent lends a trail with the region.
That does not cover trails that have gone with their last holder: see below.

**slew-is-served-and-saved.** Three other rules were built. The one that covered these slews cost a minute of SYNCED at a plain boot. Asking chronyd was then built and kept. With no answer, a slew and a correction do give the same looks.

**stamps-lose-their-bound-before-a-handover.** Confirmed stamps now outlast each single loss. For the rest it is proved where a marker may have been lost. Under a running agent it is a choice not to make a conversion wait for the handover.

**file-that-is-put-back-is-audited-good.** Two witnesses were built, and cover members and cuts. For an observer with no trail, nothing can. Left to try: one with a trail says so there, and the verdict is unknown.

**stalled-crowd-enters-late.** 315 late recoveries became 85, and 82 are left under any rule of entry. That does not show that no schedule of exchanges could do better. Left to try: a longer spin while a guest is late.

**slow-path-and-absent-daemon-enter-late.** 184 late recoveries became 6, and 2 are left if a guest enters whenever its bound allows.

**replugged-device-is-blank.** It is fixed on libvirt's defaults. Both ways to keep the name without a namespace were built, and gave one VM another's region.

**rescan-brings-back-removed-devices.** Removing again what a rescan found was built, measured, and did worse harm.

**bound-folder-passes-for-a-loss.** Two ways to tell a cover from a loss were built. Each left some handle SYNCED on a lost region.

**plain-user-needs-a-running-agent.** A handle that opens with no region was built and undone, since the audit called its unbounded readings good.

**cut-page-kills-some-applications.** Seals, a private mapping and a named memfd were tried. Left to try: a sealed memfd that the agent lends and systemd holds between agents.

**plugged-memory-ends-an-attached-vm.** Lowering QEMU's limit after the start was run, and moved the guest's PCI window. Refusing the start would break a promise, and do more harm than the bug.

**restored-real-time-guest-hangs-at-its-end.** Four cures were run, and five more read against the sources. For `reboot -f` it is proved too, since none of cotime's code runs.

**starved-agent-answers-no-command.** Lending to every thread and slices were both measured, and mended the owner's commands. A call that any user can make must not interrupt a controller. Why saves are slow is still a guess.

**full-path-misses-the-kept-release.** An auxiliary filter was built, and mixed two layouts in one program.

**python-handler-is-told-of-the-pipe.** The harm is mended: the next wait puts the program's descriptor back. The other cure would make every wait take the interpreter's lock at intervals.

**two-cycles-on-one-loop-fire-late.** Three forms were built and measured. The one that was kept cures close pairs, and made some runs of other pairs worse.

**first-epoch-is-used-again.** Drawing the id when `daemon.lock` lists a lost region was built. It closed the bug, but parted a guest from its neighbours after a plain removal, and was undone. With that file lost too, it is proved.
Drawing it only if root's search finds a holder was then built too. It closed the bug, but a plain relaunch among 24 guests took 6.5 s.

**mount-over-a-file-ends-the-clock.** Second names were built, and let new handles open once an agent has seen the mount. Otherwise no path leads a process without privilege to the files. Left to try: keep those names always, and tell a deletion by the count of links.

**kills-and-departures-leave-litter.** The growth is now traced: five sixths is freed memory that the allocator keeps. Trimming was run, and took 2.9 kB a name down to 1.0, but leaves the peak. Left to try: a flush that does not copy every record.

**run-tight-loop-wakes-late.** A mix of sleeps and spins was built. It put 68 to 99% of the ticks on time, but left a lower thread about half of its time or less. Left to try: offer it as an option.

**run-timer-is-early-through-a-duplicate.** Duplicates, `readv` and `preadv2` are fixed. It is proved where no code of ours runs in the read. That does not cover a receiver that is under `cotime run` too. Left to try: pass the timer's identity on over an `exec` or a socket.

**any-user-stalls-an-observer.** A trail for each user was built, and protects the bounded readings of eight users. At an undated marker it is proved only with the agent down, and eight is a choice. Left to try: a setting for that number.

**ended-vm-keeps-its-host-unknown.** Root's commands now end the doubt. A lease through the region's second name was built, and failed because the daemon does not own the file. Left to try: a hook of libvirt's makes root's search as the VM ends.

**interrupted-upgrade-keeps-a-mixed-release.** Finishing the upgrade was built, and cures it when no application runs. The claim that no fix can serve both is no proof, since a package could bring back what dpkg deleted. Left to try: ship a module that reads 0.5.0's page.

**lost-marker-is-found-wrong.** Convicting of nothing after a loss was built, and hid wrong readings. The two histories are the same to the agent, but need not be to the host, which wrote the marker and keeps the log. Left to try: the host notes each marker that it has written, and weighs the finding by that.

**new-timescale-backdates-a-dropout.** Two rules were built. Comparing no timescales dated right dropouts 6 s late, and the one that was kept limits the error to the host's uptime. Left to try: keep the old timescale's offset to UTC for the next daemon.

**relaunch-stays-unknown.** Four causes were fixed. For a region that was deleted with no daemon it is proved, as for audit-misses-a-late-follower. For a daemon that is held up, it is shown only that the agent cannot wait longer.
Left to try: agent and daemon share one open file, so that a lease can still answer later.

**shortest-margins-wait-for-a-gap.** It is proved up to 8.5 ms, for which a controller that never yields looks like one that will. A shorter wait was built, and interrupted those that do. The rest is a choice. Left to try: a wait that is cut to fit the margin, but never below 8.5 ms.
A quicker first rescue was built for the margin of 17 ms, and left as many lapses. Their cause is not traced.

**undated-marker-excuses-a-dropout.** Taking the held clock's time for the date was built. It cured this case, but logged a plain pause as unplanned. Left to try: a reader that finds the margin over with no marker notes that in the ceiling's file.

**audit-misses-an-observer-that-read-ahead.** Asking the trails was built and run. It was right in one case of four, and let any user make the audit unknown. With no trail it is proved. Left to try: a count of the handles that stand.

**two-unseen-steps-hide-a-pass.** A timer that is held between agents was built, and run in a VM. It saw the steps, but one of 1 ms made all history unknown, and the answer stayed wrong until an agent ran. Keeping the false good is a choice.

**busy-guests-beside-heavy-real-time-loops.** The attempts are real for the loops, and at 512 guests to a core it is proved. At 64 the wait is now traced to the kernel's locks. Taking fewer was built, and left as many slow boots. Left to try: start at a real-time priority.

**turns-tip-the-kernels-throttle.** An allowance for the daemon's turns was built. It ended the stops at 94%, but had 4 against 1 at 90% and 8 kHz. That is a real attempt, though unfinished. Left to do: trace those, and run it on full hosts.

**fed-clock-stays-set-back.** Three cures were run beside the real chronyd. Two shortened the wrong time, but neither held 3 s, and both need root in each guest. The watcher was slowed by other load, so a quicker one may do.

**run-busy-loop-is-late-as-it-locks.** Taking the later tick was built. It cured one thread, whose clock then lost time, and made a program with two later.

**run-fires-off-phase-as-it-recovers.** Putting the step off was built. It cured the sleep but not the polled timer, and cost trusted ticks. Left to try: put it off only if it is longer than what is left.

**status-hides-a-stranded-handle.** The widest bound now tells of it. For the status, an idle handle does look like a stranded one. Nothing was built for a lasting alert. Left to try: a series of its own.

**restart-drops-a-lost-vm-from-the-metrics.** It rests on the failed lease of ended-vm-keeps-its-host-unknown, since this daemon cannot tell such a VM from one that has ended. Nothing more was built. Left to try: a series for the doubt.

**marker-shields-stamps-from-a-step.** Taking stamps back at each such marker was built, and took the bounds of right ones too. Left to try: keep the question open until the next daemon has looked.

## Not accepted

**member-reads-below-an-observer, once every holder of the trails has ended.** The two histories are the same only because the trails are removed. That lasting ones would leak is argued, and nothing was built. Left to try: the next agent takes over the last one's.

**second-pass-fills-a-gap-in-the-roll.** A gap within one pass is fixed. For one that spans the step, nothing was built, and its file names a cure.

**zeroed-region-is-audited-good.** Its patch passes the marked test, and was left out because the live tests have not been run with it. That attempt is unfinished, and has not failed.
