# A second reading of the proofs and attempts

A bug may stay open only after a real attempt or a proof, which someone else has judged. The tester of the library wrote these verdicts, at ef115d15, from the bugs' files and the code. Nothing was run for them.
Each name is a file in [bugs/](bugs). Some of those bugs have been fixed since, as their files say.

## Accepted

**translation-lags-a-step.** Accepted. The guest's memory cannot change before something on the host has run, and a step may have any size. Only the 20 ms is a choice. The file's second claim, that a slight breach can make a far deadline's bound false for longer, is sound too, but the README's row leaves it out.

**bridge-cannot-see-between-steps.** Accepted. A stamp is a bare number, and the kernel's notice has neither a count nor a size, so both passes give the bridge the same input. The only safe rule ends a bridge at its first step. The manual should not promise without reserve that a time which came twice has no bound.

**both-copies-lost-unreported.** Accepted for two empty disks and a new region: that is a first start, and any witness is one more copy. It does not cover a loss of the two records alone, with the region or an event log left. The row should say which is meant.

**large-step-of-rate-outruns-a-round-trip.** Accepted. Between rounds a reader has only the counter, so the excess is the step times the gap, whatever the design. The manual's sentence cannot be kept. It should give that product, with the real gap on a busy host.

**earlier-agents-save-is-outranked.** Accepted. One of the histories runs only programs of 0.4.0, which no change here can reach.

**audit-misses-an-observer-that-read-ahead.** Accepted. A reader that can write and send nothing leaves no trace, and the agent saw no jump. A report through the socket would help other observers, but cannot close it.

**member-can-move-the-clock.** Accepted. An honest reading in a leap writes the same word as a false one, and order forbids ignoring it. The value near 2^62 that `new-epoch --force` cannot mend is outside the proof: it is an ordinary bug, still to be traced.

**member-reads-below-an-observer.** Accepted: the two histories do look alike to a member, and with a gap of seconds either answer breaks the brief. With a live agent, though, the gap is one round, and a lead of that size is gone well within 3 s. There only the project's own 67 µs stands in the way, so that part is a choice.

**rescan-brings-back-removed-devices.** Accepted as a real attempt. Removing again what a rescan found was built, measured, and did worse harm. It is no proof, and claims none.

**own-oscillator-is-wrong-for-longer.** Accepted as a real attempt: with both slowdowns gone, half of the jumps still outlasted 9 ms. An agent that is not run cannot look. A model that expires 9 ms after its exchange would keep the figure, but would end holdover. So the manual's 9 ms needs its condition. The same trial with a real-time agent is missing.

## Accepted in part

**stamps-lose-their-bound-before-a-handover.** Accepted for a lost region, and for a handle opened after a loss with no agent. Not for a cut page under a running agent, which still has the whole history in memory. Left to try: let `cotime_convert` wait briefly for the handover, or lend the history in a sealed memfd, which has no name and cannot be cut. Two of the objections rest on 0.4.0's layout and agent, which are no longer served.

**stranded-handle-stands.** Accepted that a handle which can open nothing new cannot keep order with the others. That it stands still is a choice: it is already unbounded and in a private epoch, and an earlier fix did run on. Left to try: run on, and pay with a longer private epoch after a leap.

**plugged-memory-ends-an-attached-vm.** Accepted for a VM that is already running. For one that starts cold, nothing was built. Left to try: the hook refuses to start a definition that is at risk, and names the cure.

**audit-misses-a-late-follower.** Accepted only where the daemon is down as well. "No name or descriptor leads to those files" is untrue of a running daemon, which has the deleted region mapped, as every old handle does. Left to try: it keeps a descriptor and asks for a lease, as deleted-region-passes-for-a-shutdown proposes. The state folder could also say whether the last agent was killed, which no shutdown does. A new container beside applications that live on has no proof, and is not in the README's row.

## Not accepted

**bridge-is-blind-after-a-step-back.** Neither a proof nor an attempt. The stamp that a cure would get wrong needs two steps between two calls, and a later batch. The project accepts just that risk after every step forward. Here it pays for it with an hour of samples after one ordinary step. Left to try: once some pairs have passed, doubt only the times that the clock is known to have shown.

**clean-boot-gets-a-drawn-epoch.** The two cases look alike to the agent, but not to the host. A daemon that has run all along knows whether it has served that name in this boot, and its notes now outlast it. Left to try: it says so in the new region, and only its silence falls back on a drawn epoch.

**new-container-waits-for-consent.** The two cases no longer look alike. The region's claim now names the agent's container (audit-misses-a-late-follower), so a folder deleted within one container shows. What remains is an application outside it, and the kernel knows whether anybody still maps the region. Left to try: the container's name, with a lease.

**deleted-region-passes-for-a-shutdown.** The proof is right about the bytes and the folder, but the file itself names a witness that it leaves out. The lease is left to try, so "cannot be fixed" should go.

**remove-deletes-a-region-in-use.** Nothing was built. Left to try: any user can as a rule read root's /proc/PID/cmdline, where QEMU names the region. Or the daemon lets go of the region and takes the lease. Or ask for `--force` when a QEMU cannot be looked into.

**python-handler-is-told-of-the-pipe.** Three options on paper, and no proof. The wait already wakes every 600 µs. Left to try: run handlers only with the program's descriptor in place, and look again at intervals, so that an unheard signal waits for one interval and not for the deadline. Or mend the harm: a wait that finds our own pipe installed puts back the descriptor that it remembers.

**daemon-with-no-priority-misses-its-guests.** "We know of no cure" is no proof, and no attempt is recorded. It assumes that both must run at one moment. Left to try: an exchange on one core, by a direct hand-over in that core's gap, with its round trip measured. If that is over 2 µs, the figure would be the missing argument.

**lucky-guest-enters-too-soon.** No finite trial can rule out luck, but the file does not argue that, and gives no figures for its trade. Left to try: a longer trial only for a guest whose bound is near the limit and which has time left of its 3 s.

**kills-and-departures-leave-litter.** The attempt was real, but its gain is within its own noise, and the remaining growth was not traced. Left to try: a heap profile, and the merge that the file names.

**rounds-bunched-once-after-an-outage.** The cause of what is left is a guess, and its one cure was turned down on paper. Left to try: record each agent's place, or leave hurried rounds out of the comparison.

## No proof or attempt is claimed

daemon-by-hand-asks-nobody, departed-guests-use-up-the-ports, finished-upgrade-is-an-unplanned-dropout, judge-excuses-any-loss-with-no-agent, stalled-crowd-enters-late and unjudged-wait-passes-for-held are plainly open.
