# A second reading of the proofs and attempts

A bug may stay open only after a real attempt or a proof, which someone else has judged. Each name is a file in [bugs/](../bugs).
The verdicts are model-labelled, by readers that wrote none of the code, from those files, their tests and the code. A file's measurements, and what it says of other programs, are taken as given unless a verdict has numbers of its own.

A *proof* shows that no fix can be whole without breaking a promise, or without a new mechanism in a *finished part*. Those are the recovery from lost files, the observers' trails, consent, the members' exact order and the default timescale.
A *real attempt* was built and run. A row is not accepted if a plain case of it has a fix that is left to try.

## The wrong answers, as of 01a131dc

These are the rows of the README's first two tables of known issues, and the overshoot.

### Not accepted

**own-oscillator-is-wrong-for-longer.** It is proved for a round that is held up, and beyond 488 guests. The attempt at never slowing down is real only where the agents fill the daemon's cores.
With 56 guests and a core for the daemon alone, the shipped agents slowed down although the daemon took 22% of it. With the patch it took 26%, and no guest dropped out. Jumps that outlasted 9 ms were 3 of 72 against 2 of 72, on a machine too busy to tell them apart.
Left to try: go by the cores that the agents have too, and measure that on a quiet machine. It is a few lines.

**fed-guest-leaps-apart-from-its-host.** It is proved for a step in the day's last seconds, and for a host that knows of no leap: chronyd sets the TAI offset only under `leapsectz`, which overrules the feed, and cotime sets no system clock.
The plain case is a step earlier in the day, and one cure for it had been turned down on paper. Built now, it passes the marked test. Left to do: [the patch](../../experiments/fed_leap/opposite.patch) must act only when the clock has really been stepped. That is some 20 lines.

**fed-clock-stays-set-back.** Only chronyd may set the clock, and no setting or prompt runs its timers. But a restart of chronyd breaks no promise, and was tried only behind a slow watcher that polled.
Left to try: a timer unit with `OnClockChange=`, which restarts chronyd if the clock is still behind a moment later. That is two units and a short script, shipped as an example beside chrony.conf.

**system-clock-lags-a-slew-of-the-host.** The size of the error is proved: it is the change times the delay. Its length is not. It lasts up to 0.8 s, because chronyd slews whatever is under `makestep`'s 2 µs.
With 1 µs there, it lasted 0.14 s at most, from 20 to 500 ppm on scripted time. Left to try: ship that line, if a slow path's noise does not then step the clock.

### Tried now, with nothing more to try

**moved-tsc-is-seen-only-afterwards.** The proof had skipped a kernel with `msr` built in, where writes were allowed though root had chosen nothing. A udev rule now refuses them.
The rest is proved: the marker would have to come first, and Linux tells of each event only afterwards.

### Limits, by a proof that holds in any design

**unannounced-jump-is-synced-and-wrong.** Between two rounds, a counter that jumped reads like one that ran. To let a model expire with its round would break the promised holdover.

**synced-on-lost-files.** A SYNCED read makes no system call, and a deletion changes no memory that it maps. Only the 0.75 s is a choice. A handle that can see no file has just what it has in a plain outage, through which it must stay SYNCED.

**lent-region-can-be-reopened.** Without a mount, the kernel checks a second opening only against credentials, which agent and application share. Lending nothing would take the clock from programs that follow the manual.

**translation-lags-a-step.** The guest's memory cannot change before something on the host has run, and a step may have any size. Only the 20 ms is a choice.

**slight-breach-misleads-deadlines.** A small enough excess gives the same looks as a sound clock for any length of time. The one cure, a wider bound for all, cut the reach of a SYNCED deadline from 0.7 s to 70 ms.

**bridge-cannot-see-between-steps.** A stamp is a bare number, and the kernel's notice has neither a count nor a size, so both passes give the bridge the same input. The only safe rule ends a bridge at its first step.

**jump-back-without-a-date.** After such a jump, a true record of an observer's reading looks like a false one. To believe it would let any user stop the clock.

**member-can-move-the-clock.** An honest reading in a leap writes the same word as a false one, and order forbids ignoring it.

**slew-is-served-and-saved.** Until it ends, a slew gives the same samples as a correction. Any finite doubt lets a longer slew through, and an endless one breaks the holdover after each correction. Every new rate is now doubted, so only the minute is a choice.

**both-copies-lost-unreported.** Two empty disks and a new region are a first start, and any witness is one more copy.

**audit-misses-a-late-follower.** With the state folder and `daemon.lock` lost too, every file is as at a first launch. With the lock left, an agent without root could never end the doubt, so each plain removal would stay unknown.
A change of both `name` and `clock` leaves the same files as a new guest on a shared state folder.

**transparent-clock-cannot-be-asked.** Such a ptp4l answers nothing, so it looks like one whose replies cannot arrive. Calling both unknown gave a false all-clear.

**host-is-good-beside-a-vm-with-no-region.** Each case that is left has the same files as plain use: a shutdown in the outage, or a new host. The change of `regions`, which had only an attempt, is fixed.

**two-unseen-steps-hide-a-pass.** Steps that cancel leave every clock as it was, so no order of the record helps. The one witness is a timer with no size, which no command can reach while no agent runs. Under the next agent it would take away all history after any harmless step.

**reboot-repeats-unwatched-dates.** A boot that ran on with no daemon leaves the same files as one that lost its power at the last look. To doubt the first is to doubt every later boot for ever.

**clock-drifts-through-a-wide-proof.** A small jump under a marker leaves the clock on an unknown side of the truth. While exchanges stall, two truths that fit the proof cross, and no reading stays on the right side of both.
The proof sets no limit to the overshoot, so the 32 µs and the one host in 200 are measurements. After a long pause the side is lost to the marker's lead of up to 67 µs, which the members' order needs.

### Limits, since a fix needs a new mechanism in a finished part

**member-reads-below-an-observer.** For a counter that goes back it is proved in any design. Trails that outlast their holders were built now, and leaked ten segments for each guest. A keeper for them, or a loan to containers, is a new mechanism in the trails.

**handles-disagree-after-a-loss.** No file that the packaged agent can reach has seen the time that was read. Reading the lost ceiling through `/proc` would be a new way to recover lost files, and needs all of root's rights.

**first-epoch-is-used-again.** With `daemon.lock` lost too, every file is as at a boot. Otherwise the only witness is a search of all processes, which took a plain relaunch past the promised 3 s.

**stamps-lose-their-bound-before-a-handover.** Where a marker may have been lost, no bound is the only true answer. Under a running agent the bound returns at the handover, and to keep it meanwhile takes a second list in the region.

**audit-misses-an-observer-that-read-ahead.** With no trail it is proved. A count of standing handles would be new in the trails, and any user could take the audit away with it.

**file-that-is-put-back-is-audited-good.** For a mount it is proved. The file's argument does not cover a move, which changes a time in the inode. But that would be a third witness of lost files, and a `chmod` changes that time too.

**lost-marker-is-found-wrong.** The file's proof asks too much: a marker that comes too late is missed with no loss too, so the noted marker would do as well as a region that is whole. It stays because that note is a new file for each guest, to recover a lost one. The wrong answer is a needless alert.

**relaunch-stays-unknown.** With the region deleted, an idle application leaves the same traces as none. For a late daemon, a new region was built now, and gave a false good. An open file that agent and daemon share would be a new way to hand a region over.

**ended-vm-keeps-its-host-unknown.** The hook now ends the doubt for libvirt's VMs. For others, the daemon cannot tell a nameless file that is mapped from one that is not. `CAP_LEASE` would help only where a second name is left, and a timer of root's is a new mechanism for lost files.

**undated-marker-excuses-a-dropout.** It is fixed for members. An observer can write only its trail, with which any user could page somebody at each migration.

### The promises that were reworded

**steered-reference-rides-out-less** is accepted, and was worked out afresh. A reference that has kept one rate may be at either end of its range, so it can move by 2 ppm, and the crystal by 0.25 more.
A round trip of 0.25 µs leaves 875 ns, which lasts 389 ms with perfect evidence and 351 ms with the best real evidence. So 400 ms would need round trips under 0.2 µs and no doubt of the frequency, where the promise covers 0.9 µs.
The manual's formula gives the same, and 416 ms for 0.05 ppm on the promise's terms. The same sum needs the default envelope, so that condition is sound too.

**large-step-of-rate-outruns-a-round-trip** is accepted. Between rounds a reader has only the counter, so the excess is the step times the gap: 0.78 µs for 100 ppm at 128 rounds a second. No design could make the old sentence true.

**The fed system clock** may now be over 1 µs off "for 3 s" after a change of rate, where 0.7.0 said about 0.2 s. That is not accepted. The old figure was false, since 0.7.0's settings give 1.0 s. But today's give 0.8 s, no test checks either, and the `makestep` above would make the old figure true.

**long-outage-in-a-recovery-enters-late** is accepted as an exception to the 3 s. After one round, two counters within the envelope part by up to 1,000 ppm. Once that is 1.5 s, a clock has overshot on one or is too far ahead on the other. Its "left to try" only chooses which promise breaks.

**quick-restart-meets-the-long-trial** is not accepted as one. Release 0.7.0 kept the 3 s there, so the promise was weakened to fit a new rule. Left to try: end the long trial at a marker or a new daemon, and not by the length of the silence. That has since been built, and the bug is fixed.

Nothing else in the promises has changed since 0.7.0.

## The earlier verdicts

These are as of d040237a, or of 1afb68ea for rows that were then new, not accepted or grown. Nothing was run for them. A verdict above replaces the one here, which is marked *read again*.

### Accepted as a proof

**unannounced-jump-is-synced-and-wrong.** *Read again.* Between two rounds, a counter that jumped reads like one that ran. That proves that some wrong time exists. Its length is a choice of the rate of rounds.

**large-step-of-rate-outruns-a-round-trip.** *Read again.* Between rounds a reader has only the counter, so the excess is the step times the gap, whatever the design.

**moved-tsc-is-seen-only-afterwards.** *Read again.* The marker would have to come first, and Linux tells of each of these events only afterwards.

**upgrade-checks-the-reference-coarsely.** *Gone with the code for older releases.* In what 0.6.0 leaves, a small fault and a plain slew are the same. Doubting every upgrade was built, and dropped every guest.

**translation-lags-a-step.** *Read again.* The guest's memory cannot change before something on the host has run, and a step may have any size. Only the 20 ms is a choice.

**slight-breach-misleads-deadlines.** *Read again.* A small enough excess gives the same looks as a sound clock for any length of time. The one cure, a wider bound for all, was built, and cut the reach of a SYNCED deadline from 0.7 s to 70 ms.

**bridge-cannot-see-between-steps.** *Read again.* A stamp is a bare number, and the kernel's notice has neither a count nor a size, so both passes give the bridge the same input. The only safe rule ends a bridge at its first step.

**jump-back-without-a-date.** *Read again.* What is left concerns observers. After such a jump, a true record of an observer's reading looks like a false one. To believe it would let any user stop the clock.

**member-can-move-the-clock.** *Read again.* An honest reading in a leap writes the same word as a false one, and order forbids ignoring it.

**handles-disagree-after-a-loss.** *Read again.* No file that the packaged agent can reach has seen the time that was read. An agent with all of root's rights could narrow that, by reading the lost ceiling through `/proc`.

**both-copies-lost-unreported.** *Read again.* Two empty disks and a new region are a first start, and any witness is one more copy.

**earlier-agents-save-is-outranked.** *Gone with the code for older releases.* One of the histories runs only programs of 0.4.0, which no change here can reach.

**audit-misses-a-late-follower.** *Read again.* The witnesses that the first proof left out are now asked. What remains needs the state folder to be lost too. With `daemon.lock` also gone, that is a first launch in every file.
With the lock left, an agent without root has the daemon's doubt but no means to end it. To say good there is a choice.
It is proved for a change of both `name` and `clock` too: guests may share a state folder, so a new guest leaves the same files. The old name's audit is not good.

**transparent-clock-cannot-be-asked.** *Read again.* Such a ptp4l answers nothing, so it looks like one whose replies cannot arrive. Calling both unknown was built, and gave a false all-clear.

**daemon-with-no-priority-misses-its-guests.** A bare hand-over on one core took 2.62 µs at best, and SYNCED needs 1.87. That holds for the hardware that was measured.

**lucky-guest-enters-too-soon.** With delays that are drawn afresh, no finite trial rules out a run of slow ones. A longer trial was built, and left all 9 dropouts. Their number is a choice: it rose when the 3 s were put first.

**clock-drifts-through-a-wide-proof.** *Read again.* Two truths inside the proof cross, and no reading stays on the right side of both. Leaving the proof first was built, and only hid the crossing.

**undated-leap-takes-twice-its-length.** Order needs a leap that was read, so no clock is SYNCED before the reference has caught up. The factor of two is a choice, so that timers go on.
A false trail holds the same word as a true one, so order forbids ignoring it too.

**wide-envelope-is-never-synced.** A true bound must grow by the declared step, and so passes 1 µs before the next round.

**handle-that-dropped-root-never-follows.** A thread cannot read its own filter, so the library cannot know whether asking for the region would kill it.

**inherited-watch-takes-the-notice.** *Since fixed.* An `epoll` set from before the fork shows both processes one timer, and a slow parent looks like one that has left. A new timer at the fork was built, and broke programs that become daemons.

**detach-leaves-controllers.** A VM that had those ports as spares, and one that had none, have the same definition.

**run-direct-deadlines-are-not-moved.** No code of ours runs between such a program and the kernel, and the two clocks cannot be kept equal.

**run-second-loop-finds-itself-late.** Two deadlines that are apart cannot both be on time at one tick of one clock. Passing the delay on to timed waits was built, and broke plain time-outs.

**stranded-handle-stands.** To a handle that can open neither new file, time that passed looks like a leap that was marked in the new region. Running on after the handover was built, and gave leads of up to 10.5 s.

**host-is-good-beside-a-vm-with-no-region.** *Read again.* Without root, a guest that was shut down in the outage and one whose application runs on leave the same files. Doubting both was built, and left the host unknown after each such shutdown.
With the state folder lost too, it is a new host in every file. A change of `regions` has only a real attempt: a search by the link to the logs mended one case of two. Left to try: note the last folder in the state folder.

**small-jump-passes-for-drift.** *Since fixed.* An exchange sees only the sum of a jump and the drift, so any rule that confirms a holdover passes some jump. A stricter one was built, and passed two of eight. The 1 µs is a choice.

**remove-deletes-a-region-in-use.** *Gone with the code for older releases.* The daemon of 0.6.0 defeats every lease, and the owner cannot look into root's processes. So a free region looks like a paused VM's. Making that daemon let go was tried, and took a guest's bound.

### Accepted as a real attempt

**own-oscillator-is-wrong-for-longer.** *Read again.* The fix took 67 late jumps of 80 down to none in a crowd, and 61 down to 2 on a full host. Twice the rate was measured too. An agent that is not run cannot look. The limits of 39 and 488 are choices.

**synced-on-lost-files.** *Read again.* Looking during a silence took 30 s down to 0.75. Both ways to learn of it in every read were run in experiments/lost_name: one costs more than the bound, and the other interrupts the program's own calls.
A handle that can see nothing has only its memory, which is the same as in a plain outage.

**lent-region-can-be-reopened.** *Read again.* Lending nothing to the owner's user was built, and would have taken the clock from ordinary containers. That an owner cannot be kept out in another way is sound.

**system-clock-lags-a-slew-of-the-host.** *Read again.* Four rates of feed were measured, and a faster one was kept. For fast slews it is also proved, since the error is the change times the delay.
It begins at about 4 ppm, which is within what the promises assume. Three values of `maxsamples` were run for that, and none held 1 µs.

**fed-guest-leaps-apart-from-its-host.** *Read again.* Three patches were run. One loses the TAI offset. One sets it, against the promise to set no system clock, and still misses a step 6 s before midnight. The third changes nothing where the time zone files are up to date.

**member-reads-below-an-observer.** *Read again.* The trail closed the common case. For a counter that goes back it is proved, as for jump-back-without-a-date. Left to try for containers: the agent lends a trail with the region.
That does not cover trails that have gone with their last holder: see below.

**slew-is-served-and-saved.** *Read again.* Three other rules were built. The one that covered these slews cost a minute of SYNCED at a plain boot. Asking chronyd was then built and kept. With no answer, a slew and a correction do give the same looks.

**stamps-lose-their-bound-before-a-handover.** *Read again.* Confirmed stamps now outlast each single loss. For the rest it is proved where a marker may have been lost. Under a running agent it is a choice not to make a conversion wait for the handover.

**file-that-is-put-back-is-audited-good.** *Read again.* Two witnesses were built, and cover members and cuts. For an observer with no trail, nothing can. Left to try: one with a trail says so there, and the verdict is unknown.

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

**full-path-misses-the-kept-release.** *Gone with the code for older releases.* An auxiliary filter was built, and mixed two layouts in one program.

**python-handler-is-told-of-the-pipe.** The harm is mended: the next wait puts the program's descriptor back. The other cure would make every wait take the interpreter's lock at intervals.

**two-cycles-on-one-loop-fire-late.** Three forms were built and measured. The one that was kept cures close pairs, and made some runs of other pairs worse.

**first-epoch-is-used-again.** *Read again.* Drawing the id when `daemon.lock` lists a lost region was built. It closed the bug, but parted a guest from its neighbours after a plain removal, and was undone. With that file lost too, it is proved.
Drawing it only if root's search finds a holder was then built too. It closed the bug, but a plain relaunch among 24 guests took 6.5 s.

**mount-over-a-file-ends-the-clock.** Second names were built, and let new handles open once an agent has seen the mount. Otherwise no path leads a process without privilege to the files. Left to try: keep those names always, and tell a deletion by the count of links.

**kills-and-departures-leave-litter.** The growth is now traced: five sixths is freed memory that the allocator keeps. Trimming was run, and took 2.9 kB a name down to 1.0, but leaves the peak. Left to try: a flush that does not copy every record.

**run-tight-loop-wakes-late.** A mix of sleeps and spins was built. It put 68 to 99% of the ticks on time, but left a lower thread about half of its time or less. Left to try: offer it as an option.

**run-timer-is-early-through-a-duplicate.** Duplicates, `readv` and `preadv2` are fixed. It is proved where no code of ours runs in the read. That does not cover a receiver that is under `cotime run` too. Left to try: pass the timer's identity on over an `exec` or a socket.

**any-user-stalls-an-observer.** A trail for each user was built, and protects the bounded readings of eight users. At an undated marker it is proved only with the agent down, and eight is a choice. Left to try: a setting for that number.

**ended-vm-keeps-its-host-unknown.** *Read again.* Root's commands now end the doubt. A lease through the region's second name was built, and failed because the daemon does not own the file. Left to try: a hook of libvirt's makes root's search as the VM ends.

**interrupted-upgrade-keeps-a-mixed-release.** *Gone with the code for older releases.* Finishing the upgrade was built, and cures it when no application runs. The claim that no fix can serve both is no proof, since a package could bring back what dpkg deleted. Left to try: ship a module that reads 0.5.0's page.

**lost-marker-is-found-wrong.** *Read again.* Convicting of nothing after a loss was built, and hid wrong readings. The two histories are the same to the agent, but need not be to the host, which wrote the marker and keeps the log. Left to try: the host notes each marker that it has written, and weighs the finding by that.

**new-timescale-backdates-a-dropout.** *Since fixed.* Two rules were built. Comparing no timescales dated right dropouts 6 s late, and the one that was kept limits the error to the host's uptime. Left to try: keep the old timescale's offset to UTC for the next daemon.

**relaunch-stays-unknown.** *Read again.* Four causes were fixed. For a region that was deleted with no daemon it is proved, as for audit-misses-a-late-follower. For a daemon that is held up, it is shown only that the agent cannot wait longer.
Left to try: agent and daemon share one open file, so that a lease can still answer later.

**shortest-margins-wait-for-a-gap.** It is proved up to 8.5 ms, for which a controller that never yields looks like one that will. A shorter wait was built, and interrupted those that do. The rest is a choice. Left to try: a wait that is cut to fit the margin, but never below 8.5 ms.
A quicker first rescue was built for the margin of 17 ms, and left as many lapses. Their cause is not traced.

**undated-marker-excuses-a-dropout.** *Read again.* Taking the held clock's time for the date was built. It cured this case, but logged a plain pause as unplanned. Left to try: a reader that finds the margin over with no marker notes that in the ceiling's file.

**audit-misses-an-observer-that-read-ahead.** *Read again.* Asking the trails was built and run. It was right in one case of four, and let any user make the audit unknown. With no trail it is proved. Left to try: a count of the handles that stand.

**two-unseen-steps-hide-a-pass.** *Read again.* A timer that is held between agents was built, and run in a VM. It saw the steps, but one of 1 ms made all history unknown, and the answer stayed wrong until an agent ran. Keeping the false good is a choice.

**busy-guests-beside-heavy-real-time-loops.** The attempts are real for the loops, and at 512 guests to a core it is proved. At 64 the wait is now traced to the kernel's locks. Taking fewer was built, and left as many slow boots. Left to try: start at a real-time priority.

**turns-tip-the-kernels-throttle.** An allowance for the daemon's turns was built. It ended the stops at 94%, but had 4 against 1 at 90% and 8 kHz. That is a real attempt, though unfinished. Left to do: trace those, and run it on full hosts.

**fed-clock-stays-set-back.** *Read again.* Three cures were run beside the real chronyd. Two shortened the wrong time, but neither held 3 s, and both need root in each guest. The watcher was slowed by other load, so a quicker one may do.

**run-busy-loop-is-late-as-it-locks.** Taking the later tick was built. It cured one thread, whose clock then lost time, and made a program with two later.

**run-fires-off-phase-as-it-recovers.** Putting the step off was built. It cured the sleep but not the polled timer, and cost trusted ticks. Left to try: put it off only if it is longer than what is left.

**status-hides-a-stranded-handle.** *Since fixed.* The widest bound now tells of it. For the status, an idle handle does look like a stranded one. Nothing was built for a lasting alert. Left to try: a series of its own.

**restart-drops-a-lost-vm-from-the-metrics.** *Since fixed.* It rests on the failed lease of ended-vm-keeps-its-host-unknown, since this daemon cannot tell such a VM from one that has ended. Nothing more was built. Left to try: a series for the doubt.

**marker-shields-stamps-from-a-step.** *Since fixed.* Taking stamps back at each such marker was built, and took the bounds of right ones too. Left to try: keep the question open until the next daemon has looked.

### Not accepted

**member-reads-below-an-observer, once every holder of the trails has ended.** *Read again.* The two histories are the same only because the trails are removed. That lasting ones would leak is argued, and nothing was built. Left to try: the next agent takes over the last one's.

**second-pass-fills-a-gap-in-the-roll.** *Since fixed.* A gap within one pass is fixed. For one that spans the step, nothing was built, and its file names a cure.

**zeroed-region-is-audited-good.** *Since fixed.* Its patch passes the marked test, and was left out because the live tests have not been run with it. That attempt is unfinished, and has not failed.

## The four refused rows, tried again

This verdict is model-labelled too, as of 58f2b12e, by a reader who made none of these attempts but had set the feed's rate.

| row | what was built | verdict |
|---|---|---|
| system-clock-lags-a-slew-of-the-host | Steps from 1, 1.25 and 1.5 µs. Each steps the clock for a slow path's noise | A real attempt, with nothing left to try. The size is proved |
| fed-guest-leaps-apart-from-its-host | The opposite leap for a moment after a step. It is kept, and cures a pause | A real attempt. It makes a feed that dies in that moment worse, which no test shows |
| fed-clock-stays-set-back | A timer that restarts chronyd. It works, and is shipped switched off | A real attempt. The default keeps the bug, since cotime restarts no other package's service unasked |
| own-oscillator-is-wrong-for-longer | Counting the agents' cores. Four pairs of runs on a loaded machine showed no gain | **Not settled.** The runs are too noisy. Repeat them on a quiet machine, once a round is cheap |

## The rows that had no verdict, as of aa4235be

These verdicts are a model's second reading. It wrote none of the code, and made none of the earlier attempts. Ten of the 74 known issues had no verdict, and one was not settled.
Each now has one. Only the first verdict rests on a run, and the others on the files, the code and the marked tests.

### Not accepted

**run-misses-some-steered-loops.** *Since tried, and [not kept](../bugs/run-misses-some-steered-loops.md).* It is proved for a loop with one corrected period, and for one that corrects by large jumps: a steady program makes the same calls for ever.
It is not proved for a timerfd with no interval. The event loop that defeated the first attempt does not make a servo's calls. Its expiry lies a fixed time after its last reading but one, and the library already keeps that reading for Python's sleeps.
A patch of 24 lines, now [the rule `readings`](../../experiments/run_steering/single-shot.patch), judges such a timer unless it counts from either reading. With it the marked test's promise holds, and the other 72 tests on scripted time pass, both event loops among them.
Left to do: run the live tests with it, and try event loops that read the clock three times or whose time-outs waver. It would take those for steered. The row with one corrected period also has no test.

**own-oscillator-is-wrong-for-longer.** It is proved for a round that comes late, beyond 488 guests, and where the cores really run out. The limit of 39 guests for each of the daemon's cores is still a choice.
The file's own runs show that a true count of the agents' cores takes 13 to 15 late jumps of 20 down to between 2 and 5. It rules out three ways for the daemon to learn that count, but not asking the operator, who already declares floors and steering limits.
Left to try: a setting of the daemon's for `cores_to_spin_on`. That word is already in each announcement, so agents of 0.7.0 would gain too. It matters where the daemon is confined to one or two cores that no controller uses.

**failed-load-is-logged-as-a-dropout.** Nothing was built, and the argument shows only that the daemon cannot learn when a load begins. It need not.
The loaded region holds the other host's announcement, with its `host_id` and `boot_id`, which the daemon can read before it writes its own. The agent already [tells a move from a changed reference](../cell.md#the-doctor) by that boot id.
Left to try: presume no dropout from a report that came with another host's announcement, until that report changes. The wrong answer is a needless alert.

**lost-notes-hide-the-standby.** Nothing was built. The argument is sound against moving a running daemon to a new file, but the wrong answer is the tools'.
They take notes that are missing for a host on which no standby has ever run, and the doctor then says `ok` of a daemon that was started by hand. Every daemon since 0.7.0 makes that file, so its absence beside a daemon's lock shows a loss.
Left to try: say that the standby's state is unknown, and warn. That would not make the marked test pass, which asks for the standby's process id, but it would end the false statement.

**young-frequency-outruns-the-first-step.** It breaks the promised 250 ns, by under 50 ns in the runs so far. Its file has neither an attempt nor a proof, and names a cure.
Left to try: keep the frequency near its edge until the estimate has settled, or make the first step shorter than 200 ns. Both can be measured in virtual time.

### Accepted as a proof

**run-takes-jitter-for-steering.** A servo that never corrects by more than 1 ns, and a loop in floating point, can make the same calls for ever. So any rule harms one of them, and the other rule was built and measured.
Which one is harmed is a choice, and 0.7.0 made the opposite one. The changelog says so among the steps of the upgrade.

**move-shields-stamps-from-a-step.** After the move, the guest has the same memory and region as after a plain one. The only cure takes the bounds from the last round's stamps at every move from a reference that can be set.
That would break the promise that a stamp keeps its bound through a disruption, to cover a step that the promises assume away. So it is a limit of those promises, and not of every design.

**bridge-doubts-skipped-times.** One step and two steps of the same sum give the bridge the same input. The other rule was built, and gave a false bound.

**watching-chronyd-takes-the-margin** and **unconfirmed-correction-takes-the-margin.** Until a slew ends, it gives the same samples as a correction, and a chronyd that only watches gives the same answer for both. The other rule was built, and gave a false bound. Only the minute is a choice.

### Accepted as a real attempt

**crowd-boots-late.** Several cures were built and kept, and every bound is true. It is no proof, and the runs that left out the locks had a meeting that has since been taken out.
Left to try: [shorter rests for the first dozen rounds](../crowds.md#what-limits-512-guests-now), and a start that does not copy the folder's whole record.

### A wrong answer that was not among the known issues

**early-pause-stretches-a-boot** said that it was open, with no test and no attempt. So the known issues left it out, since they list only what has a marked test. It still shows, in seven runs of seven, and now has a test and a row.
It is open, with a patch that is unfinished. The audit errs towards bad there, and no reading is wrong.
