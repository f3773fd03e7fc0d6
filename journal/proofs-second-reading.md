# A second reading of the proofs and attempts

A bug may stay open only after a real attempt or a proof, which someone else has judged. Here is one verdict for each of the README's known issues, as of 43ad7caf. Each name is a file in [bugs/](bugs).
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

**transparent-clock-cannot-be-asked.** Such a ptp4l answers nothing, so it looks like one whose replies cannot arrive. Calling both unknown was built, and gave a false all-clear.

**daemon-with-no-priority-misses-its-guests.** A bare hand-over on one core took 2.62 µs at best, and SYNCED needs 1.87. That holds for the hardware that was measured.

**lucky-guest-enters-too-soon.** With delays that are drawn afresh, no finite trial rules out a run of slow ones. A longer trial was built, and left all 9 dropouts. Their number is a choice: it rose when the 3 s were put first.

**clock-drifts-through-a-wide-proof.** Two truths inside the proof cross, and no reading stays on the right side of both. Leaving the proof first was built, and only hid the crossing.

**undated-leap-takes-twice-its-length.** Order needs a leap that was read, so no clock is SYNCED before the reference has caught up. The factor of two is a choice, so that timers go on.

**wide-envelope-is-never-synced.** A true bound must grow by the declared step, and so passes 1 µs before the next round.

**handle-that-dropped-root-never-follows.** A thread cannot read its own filter, so the library cannot know whether asking for the region would kill it.

**inherited-watch-takes-the-notice.** An `epoll` set from before the fork shows both processes one timer, and a slow parent looks like one that has left. A new timer at the fork was built, and broke programs that become daemons.

**detach-leaves-controllers.** A VM that had those ports as spares, and one that had none, have the same definition.

**run-direct-deadlines-are-not-moved.** No code of ours runs between such a program and the kernel, and the two clocks cannot be kept equal.

**run-second-loop-finds-itself-late.** Two deadlines that are apart cannot both be on time at one tick of one clock. Passing the delay on to timed waits was built, and broke plain time-outs.

## Accepted as a real attempt

**own-oscillator-is-wrong-for-longer.** The fix took 67 late jumps of 80 down to none in a crowd, and 61 down to 2 on a full host. Twice the rate was measured too. An agent that is not run cannot look. The limits of 39 and 488 are choices.

**synced-on-lost-files.** Looking during a silence took 30 s down to 0.75. Both ways to learn of it in every read were run in experiments/lost_name: one costs more than the bound, and the other interrupts the program's own calls.
A handle that can see nothing has only its memory, which is the same as in a plain outage.

**lent-region-can-be-reopened.** Lending nothing to the owner's user was built, and would have taken the clock from ordinary containers. That an owner cannot be kept out in another way is sound.

**system-clock-lags-a-slew-of-the-host.** Four rates of feed were measured, and a faster one was kept. For fast slews it is also proved, since the error is the change times the delay.

**fed-guest-leaps-apart-from-its-host.** The patch passes both tests, and loses the TAI offset on every other day. Left to try: that patch with a service that sets the offset.

**member-reads-below-an-observer.** The trail closed the common case. For a counter that goes back it is proved, as for jump-back-without-a-date. Left to try for containers: the agent lends a trail with the region.

**slew-is-served-and-saved.** Three other rules were built. The one that covered these slews cost a minute of SYNCED at a plain boot. A slew and a correction do give the same looks. Left to try: ask chronyd what it has left to slew.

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

## Not accepted

**first-epoch-is-used-again.** "The agent sees just what it sees at a boot" is no longer true. `daemon.lock` says whether somebody may still have a lost region of that name, and `Survivors::are_possible` asks it for the audit's sake. `PageOwner::recalls_a_time` does not.
The proof holds only where that file is lost too. Left to try: draw the epoch's id when the lock lists such a region.

**audit-misses-an-observer-that-read-ahead.** The proof rests on an observer's leaving no record, and most now raise the trail at each bounded reading. It still holds for one that has no trail.
Left to try: the agent calls the time unknown while the trail stands ahead of the clock. Any user could then cause an unknown, which must be weighed against a false good.

**busy-guests-beside-heavy-real-time-loops.** The attempts are real for the loops, and the scheduler's figures are a proof at 512 guests to a core. At 64 there is CPU time enough, nothing was built, and much of a slow start is sleep that nobody has traced.
Left to try: trace that, and start without the thread that asks for a priority.

**stranded-handle-stands.** It is proved that a handle which can open nothing new cannot keep order with the others. That it stands still is a choice. A member must not run on before the new clock has begun, but that says nothing of the time after, or of an observer.
Left to try: where the old model is whole, run on to the end of its margin once the new page has its name.

**mount-over-a-file-ends-the-clock.** No proof or attempt is claimed. Left to try: the agent lends the page, as it does the region and the ceiling.

**new-container-waits-for-consent.** The two cases no longer look alike. The region's claim names the agent's container, and the agent now learns whether anybody still had the region. Only the audit uses that. Left to try: a bequest binds nobody if the region was free and the container is another.

**kills-and-departures-leave-litter.** Something was built, but its gain is within its own noise, and the remaining growth was not traced. Left to try: a heap profile, and the merge that the file names.

**run-tight-loop-wakes-late.** The only trial is 0.6.0, which spun through all of a period of 50 µs. Nothing was tried between that and never spinning, though the library's own wait now mixes the two.
Left to try: wake early by the usual delay, and spin for a bounded share of the spare time.

**run-timer-is-early-through-a-duplicate.** It is proved for `io_uring` and for another process. But the file says that `readv` could be replaced, and that is the case which the test shows. Left to try: replace it, and follow more than one duplicate.

**turns-tip-the-kernels-throttle.** The trials that it cites were judged by hold-ups and dropouts, and report no count of stops. Not stopping a controller matters more than SYNCED, and at 92% there is still room for some turns.
Left to try: the daemon takes only as much as leaves normal tasks their 5%, and its guests say HOLDOVER if that is too little.
