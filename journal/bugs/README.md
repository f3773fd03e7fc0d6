# Bugs

Each bug has a file that says how it showed, its cause, what was tried, and its test. Most files describe the product as it was then, so many name code that has since gone.
The [known issues](../../README.md#known-issues) and the [proved limits](../../docs/known-issues.md) tell users of those that remain, and [a second reading](../reviews/proofs-second-reading.md) judges their proofs.

| state | means |
|---|---|
| open | It remains, and nobody has shown that it must |
| proved limit | It remains, since no fix can be whole without breaking a promise |
| fixed | It no longer shows. If a narrower case remains, the file says so or links to it |
| closed | It ended with no fix of its own |

| part | open | limits | fixed or closed |
|---|---|---|---|
| [Proof, steering and entering SYNCED](#proof-steering-and-entering-synced) | 10 | 5 | 38 |
| [Order across jumps and markers](#order-across-jumps-and-markers) | 2 | 3 | 47 |
| [Lost files, and handles that follow](#lost-files-and-handles-that-follow) | 7 | 4 | 23 |
| [Epochs and consent](#epochs-and-consent) | 0 | 0 | 36 |
| [Scheduling, crowds and real-time neighbours](#scheduling-crowds-and-real-time-neighbours) | 9 | 1 | 30 |
| [The daemon: its reference, its regions and the standby](#the-daemon-its-reference-its-regions-and-the-standby) | 7 | 4 | 36 |
| [UTC, TAI and system clocks](#utc-tai-and-system-clocks) | 8 | 4 | 46 |
| [The library: waits, cycles and Python](#the-library-waits-cycles-and-python) | 4 | 0 | 38 |
| [`cotime run`](#cotime-run) | 10 | 2 | 57 |
| [Calibration and state disks](#calibration-and-state-disks) | 0 | 1 | 42 |
| [Event logs and the audit](#event-logs-and-the-audit) | 9 | 3 | 119 |
| [Status, the doctor, metrics and alerts](#status-the-doctor-metrics-and-alerts) | 3 | 0 | 39 |
| [Virtual machines: devices, hooks, marks and `qualify`](#virtual-machines-devices-hooks-marks-and-qualify) | 8 | 1 | 77 |
| [Permissions and other users](#permissions-and-other-users) | 0 | 1 | 18 |
| [Packages, units and upgrades](#packages-units-and-upgrades) | 1 | 0 | 35 |
| [The simulator and the tests](#the-simulator-and-the-tests) | 2 | 0 | 31 |
| all 821 | 80 | 29 | 712 |

Within a part, the bugs that remain come first, and the rest are in the order of their files' names. A bug that crosses parts is listed once.

## Proof, steering and entering SYNCED

| bug | state |
|---|---|
| [A round that is held up after its first exchange forgets the clock's side](held-up-round-forgets-its-side.md) | fixed |
| [On a slow path, a daemon that is often away keeps SYNCED from lasting](slow-path-and-absent-daemon-enter-late.md) | **open** |
| [Guests that seldom meet the daemon need over 3 s](stalled-crowd-enters-late.md) | **open** |
| [A clock that has just entered SYNCED can overshoot if exchanges stop](synced-clock-runs-at-a-wide-middle.md) | fixed |
| [A refuted shared oscillator is trusted again after a file is lost while the agent is down](lost-file-forgets-a-refutation.md) | **open** |
| [A clock inside a wide proof can drift through the truth](clock-drifts-through-a-wide-proof.md) | **proved limit** |
| [A large step of the rate takes readings further than a round trip from their bound](large-step-of-rate-outruns-a-round-trip.md) | **proved limit**, which the promises now state |
| [A long outage that begins just after a recovery's first round makes SYNCED late](long-outage-in-a-recovery-enters-late.md) | **open** |
| [A guest can enter SYNCED on luck, and drop out with no fault](lucky-guest-enters-too-soon.md) | **proved limit** |
| [With a steered reference, guests rode out 350 ms where 400 were promised](steered-reference-rides-out-less.md) | **proved limit**, which the promises now state |
| [A jump that nobody announces leaves readings SYNCED and wrong](unannounced-jump-is-synced-and-wrong.md) | **open** |
| [Under a very wide envelope a guest is never SYNCED](wide-envelope-is-never-synced.md) | **proved limit** |
| [On a crowded host, a booting clock overshot by tens of microseconds](boot-overshoots-at-a-guessed-frequency.md) | fixed |
| [Of a drift out of the envelope, only the last round was found wrong](drift-is-found-wrong-only-at-its-end.md) | fixed |
| [When the page dropped a model, the agent forgot that the one before rested on a shared oscillator](dropped-withdrawal-is-forgotten.md) | fixed |
| [A wider setting erased the record of a failed envelope](failed-envelope-forgotten.md) | fixed |
| [A death after the first round of a recovery left the clock 1% fast](first-round-leaves-the-clock-fast.md) | fixed |
| [A jump that only an exchange showed did not count as a disruption](found-jump-is-not-counted.md) | fixed |
| [An agent that lost its core before a look put the clock ahead after a pause](held-up-agent-steps-ahead.md) | fixed |
| [A floor that was too high also refuted the shared oscillator](high-floor-refutes-the-line.md) | fixed |
| [After a pause, a guest could take an idle host for a busy one](idle-host-passes-for-busy.md) | fixed |
| [After the counter jumps back, an outage passes for a recent exchange](jump-back-hides-an-outage.md) | fixed |
| [After a pause, a late model lifted the clock past the truth](late-model-lifts-a-clock-past-the-truth.md) | fixed |
| [A late model can pull a clock back through the truth](late-model-pulls-a-clock-back.md) | fixed |
| [A clock ran 104 µs short of half speed](late-publication-stalls-a-slew.md) | fixed |
| [On a path where quick exchanges are rare, SYNCED could take over 3 s](lucky-path-enters-late.md) | fixed |
| [A marked jump during a handover refuted a shared oscillator](marked-jump-in-a-handover-refutes-the-line.md) | fixed |
| [A marked jump back could refute a shared oscillator](marked-jump-refutes-the-line.md) | fixed |
| [After a move to another crystal, a clock overshot while it waited for its second round](new-crystal-outruns-the-leeway.md) | fixed |
| [After a restart with other floors, the old line is served although exchanges show it wrong](old-promise-goes-unchecked.md) | fixed |
| [After a plain pause, an own oscillator needed a second to be SYNCED](pause-is-taken-for-a-busy-host.md) | fixed |
| [After a very short restart, a path that has been flapping entered late](quick-restart-meets-the-long-trial.md) | fixed |
| [A CPU quota can outlast the margin of a guest that has only just entered SYNCED](quota-outlasts-a-young-margin.md) | fixed |
| [A steering limit that rose while the agent was down was ignored](raised-steering-limit-ignored.md) | fixed |
| [With a short margin, SYNCED took over 3 s after a crash of the daemon](short-margin-recovers-late.md) | fixed |
| [A slow state disk refuted the shared oscillator, and hid assumptions that had failed](slow-disk-changes-what-has-failed.md) | fixed |
| [A slow exchange shields wrong stamps from being taken back](slow-exchange-shields-wrong-stamps.md) | fixed |
| [A small jump in a holdover passed for drift](small-jump-passes-for-drift.md) | fixed |
| [After a pause on a crowded host, a clock overshot by milliseconds](standing-clock-overshoots.md) | fixed |
| [A guest could take the blame for a step of the reference](step-of-the-reference-convicts-a-guest.md) | fixed |
| [Two stalled exchanges passed for a settled frequency](two-stalls-settle-a-frequency.md) | fixed |
| [A clock whose bound is over 100 ms steps forward](vague-clock-steps-forward.md) | fixed |
| [A restart with a wider envelope kept the old bound](wider-envelope-ignored.md) | fixed |
| [A bound that was withdrawn before any exchange is never checked](withdrawn-bound-is-never-checked.md) | fixed |
| [A young clock overshot while most of its exchanges stalled](young-clock-overshoots-in-stalls.md) | fixed |
| [A young frequency can carry a clock past its first step](young-frequency-outruns-the-first-step.md) | fixed |
| [A wrong stated rate could leave SYNCED readings 2 ms wrong](wrong-stated-rate-reaches-2-ms.md) | fixed |
| [At a stated rate, a guest stopped renewing its margin, and dropped out 30 s later](margin-is-never-renewed.md) | fixed |
| [An asymmetry whose delay has ended carries the clock past the truth](stale-asymmetry-overshoots.md) | **open** |
| [Pauses wear a true asymmetry down, and the next save stores the loss](pause-drops-a-true-asymmetry.md) | **open** |
| [The true error is 24 to 44 ns worse than 0.7.0's](spot-checks-raise-the-error.md) | **open** |
| [An unanswered round keeps a model whose margin is shorter than it need be](unanswered-round-keeps-a-short-margin.md) | **open** |
| [A clock that enters SYNCED on two rounds can still overshoot a little](narrower-young-frequency-overshoots.md) | **open** |

## Order across jumps and markers

| bug | state |
|---|---|
| [Any user could stall an observer's read](any-user-stalls-an-observer.md) | **open** |
| [A counter that goes back with no dated marker puts handles out of order](jump-back-without-a-date.md) | **proved limit** |
| [Any member can stop the guest's clock, or set it far ahead](member-can-move-the-clock.md) | **proved limit** |
| [After a marker with no usable date, a member reads below an observer](member-reads-below-an-observer.md) | **open** |
| [A move shields stamps from a step that nothing had shown](move-shields-stamps-from-a-step.md) | fixed |
| [After a leap with no dated marker, SYNCED takes twice the leap](undated-leap-takes-twice-its-length.md) | **proved limit** |
| [With the reference `tai`, each alarm puts the clock another second ahead at the next marker](alarms-pile-up-a-lead.md) | fixed |
| [An old copy of the region, from another timescale, turns its age into a lead](copied-region-of-another-timescale-leaves-a-lead.md) | fixed |
| [After a cut region, the next marker put the clock back or far ahead](cut-region-spoils-the-tie.md) | fixed |
| [A guest that was paused under an alarm ignored its marker's date](date-ignored-after-an-alarm.md) | fixed |
| [At a marker after a long drift, 0.4.0's library reads below this one](earlier-library-stands-lower-at-a-marker.md) | fixed |
| [A fast counter outran its tie, and went back at a marker](fast-counter-goes-back-at-a-marker.md) | fixed |
| [A handle stayed in the shared epoch though its marker's date was gone](handle-stays-in-an-epoch-whose-dates-are-gone.md) | fixed |
| [Wrong stamps keep their bound if a freeze is found while a lost page is replaced](handover-keeps-wrong-stamps.md) | fixed |
| [A marker just after the host's sleep hook puts the clock ahead by as long as the alarm was held](held-alarm-counts-twice.md) | fixed |
| [A handover that was held up put the clock ahead](held-up-handover-leaves-a-lead.md) | fixed |
| [A jump back under a marker of another timescale sets the clock back, though a daemon runs](jump-back-on-another-timescale.md) | fixed |
| [An alarm that the agent sees late in an outage puts the clock ahead at the next marker](late-seen-alarm-leaves-a-lead.md) | fixed |
| [A later marker or alarm undid what readers had been lifted to](later-signal-erases-an-earlier-one.md) | fixed |
| [After two pauses and two lost files in one outage, the clock stood 14 ms ahead](lead-after-two-pauses-and-lost-files.md) | fixed |
| [After a marked jump of over 100 s in an outage, the next marker puts the clock 1% ahead](long-jump-stops-the-tie.md) | fixed |
| [A page that is lost in an outage puts the clock ahead at the next marker](lost-page-leaves-a-lead.md) | fixed |
| [A marker after over 100 ms of drift puts a new handle below an old one](marker-after-long-drift-loses-order.md) | fixed |
| [A marker shields stamps from a step that no daemon saw](marker-shields-stamps-from-a-step.md) | fixed |
| [A marker put the clock ahead by its whole bound](marker-throws-the-clock-ahead-by-its-bound.md) | fixed |
| [With the reference `tai`, alarms still add up if a marker follows each](markers-between-alarms-pile-up-a-lead.md) | fixed |
| [Each marker in an outage put the clock further ahead](markers-pile-up-a-lead.md) | fixed |
| [A counter that is below zero at the first sync sets the clock ahead](negative-counter-sets-the-clock-ahead.md) | fixed |
| [The next agent spins at its start, if the last died as it published a slew back](next-agent-outwaits-a-slew-back.md) | fixed |
| [An old stamp keeps its time but takes a later epoch](old-stamp-takes-a-later-epoch.md) | fixed |
| [On `tai`, a long outage and one alarm add up to a lead of 1.5 s](outage-and-alarm-add-their-leads.md) | fixed |
| [After an undated marker or an alarm in an outage, the next marker puts the clock ahead by most of that outage](outage-counts-twice.md) | fixed |
| [Two handles shared a private epoch, and handles left one for the epoch they came from](private-epochs-collide.md) | fixed |
| [With a bound of over 100 ms, the clock goes up and down four times a second](quick-read-misses-the-lift.md) | fixed |
| [A read spins for seconds after the agent dies in a publication](read-spins-for-as-long-as-the-agent-was-dead.md) | fixed |
| [A VM that was saved with no agent stepped back when it was restored](restore-with-no-agent-steps-back.md) | fixed |
| [A second alarm under a held one puts the clock ahead at the next marker](second-alarm-under-a-hold-leaves-a-lead.md) | fixed |
| [While the agent was down, only the first marker changed `disruptions`](second-marker-is-not-counted.md) | fixed |
| [A second step back in the daemon's hold-down has no alarm](second-step-in-a-hold-down-has-no-alarm.md) | fixed |
| [The slew to a new timescale begins with a step back](slew-to-a-timescale-steps-back.md) | fixed |
| [Two markers on a new host whose daemon is down throw the clock ahead, and SYNCED never returns](stale-time-of-a-new-host.md) | fixed |
| [Stamps ignored an alarm if the agent was down, or saw a marker too](stamps-ignore-an-alarm.md) | fixed |
| [Converted stamps can be out of order around a disruption](stamps-out-of-order.md) | fixed |
| [After a step back of the reference, an undated marker undoes a dated one](step-back-and-two-markers-lose-order.md) | fixed |
| [After a step back of the reference, a marker's date puts a member below an observer](stepped-date-puts-a-member-below-an-observer.md) | fixed |
| [The tie takes a time from before a step back](tie-takes-a-time-from-before-a-step.md) | fixed |
| [A timescale that is taken under a held alarm has no tie](timescale-taken-under-a-hold-has-no-tie.md) | fixed |
| [Two marks at once left a marker with no date](two-marks-lose-the-date.md) | fixed |
| [After an undated marker in an outage, a dated one puts the clock ahead](undated-pause-becomes-a-lead.md) | fixed |
| [A clock whose rate was never measured stands 1% ahead at a marker](unmeasured-clock-stands-one-percent-ahead.md) | fixed |
| [After a short pause under a wide bound, the clock stands further ahead than the checker allows](wide-bound-stands-further-ahead.md) | fixed |
| [A stamp from a stretch that was found wrong still converted as SYNCED](wrong-stamp-keeps-its-bound.md) | fixed |

## Lost files, and handles that follow

| bug | state |
|---|---|
| [A program that hides its region after opening takes it for lost](bound-folder-passes-for-a-loss.md) | **open** |
| [A cut clock file kills a thread that blocks SIGBUS](cut-page-kills-some-applications.md) | **open** |
| [A region that a program hides after opening passes for a lost one](hidden-region-passes-for-lost.md) | **open** again, as [another bug](bound-folder-passes-for-a-loss.md) |
| [A mount over the page or the ceiling ended a clock that could not be replaced](mount-over-a-file-ends-the-clock.md) | **open** |
| [The first epoch's id is used again once every trace of the clock is lost](first-epoch-is-used-again.md) | **open** |
| [A program that drops root under a filter never follows a new page](handle-that-dropped-root-never-follows.md) | **proved limit** |
| [After a loss, one handle may read below what another read in the epoch before](handles-disagree-after-a-loss.md) | **proved limit** |
| [With no agent, a plain user was told "Permission denied"](plain-user-needs-a-running-agent.md) | **open** |
| [Young stamps lose their bound between a cut of the page and the handover](stamps-lose-their-bound-before-a-handover.md) | **open** |
| [A handle that has yet to follow to a new page stands, if that page is lost too in an outage](stranded-handle-stands.md) | **proved limit** |
| [A handle stays SYNCED on files that were both deleted while no agent or daemon ran](synced-on-lost-files.md) | **proved limit** |
| [A long path or idle connections kept applications from opening the clock](agent-lends-to-nobody.md) | fixed |
| [The agent replaced a stranger's file, and did not mend its own](agent-mistakes-what-is-at-its-path.md) | fixed |
| [The agent made an older copy of its page look whole again](agent-revives-an-older-copy.md) | fixed |
| [A blank in the region's claim passed for a name of this boot](blank-claim-names-this-boot.md) | fixed |
| [Conversions and translations went on using a lost page or region](calls-stay-on-a-lost-page.md) | fixed |
| [A program's own handler for SIGBUS lost its mask and SA_NODEFER](chained-sigbus-handler-loses-its-mask.md) | fixed |
| [A handle that only converts kept wrong stamps SYNCED on a lost page](converter-keeps-wrong-stamps-of-a-lost-page.md) | fixed |
| [Cutting the counter file short kills every application](cut-counter-file-kills-applications.md) | fixed |
| [A replaced counter file, and a stranger's files, were believed for their names](file-is-believed-by-its-path.md) | fixed |
| [A read that followed a new page killed confined programs](following-kills-confined-programs.md) | fixed |
| [A handle stayed on a lost page for a quarter of a second after the next agent was SYNCED](handle-lags-a-new-page.md) | fixed |
| [A handle went back when its page or region was lost](handle-reads-below-itself.md) | fixed |
| [A signal handler that reads the clock dies while the library mends a cut](handler-reads-inside-the-recovery.md) | fixed |
| [A lost page stays SYNCED and wrong for half a second](lost-page-stays-wrong-for-half-a-second.md) | fixed |
| [A marked clock stood until the daemon was back, if both its files were lost](marked-clock-stands-for-an-outage.md) | fixed |
| [After the setting `clock` changed, time went back and the audit said good](moved-clock-steps-back.md) | fixed |
| [An agent whose container got a new boot id stranded the applications outside it](new-boot-id-strands-handles.md) | fixed |
| [A handle that read rarely stayed SYNCED on a lost region beyond 0.75 s](rare-reader-misses-a-loss.md) | fixed |
| [A handle that had found its region gone stood still, and was then SYNCED on it again](resumed-agent-publishes-on-lost-files.md) | fixed |
| [Under Landlock, a member opened the clock as an observer](sandboxed-member-is-an-observer.md) | fixed |
| [An old copy of the page, or of its last entry, set the clock back](stale-files-set-the-clock-back.md) | fixed |
| [A handle on an ended page puts later stamps in its old epoch](stranded-handle-gives-a-stamp-its-old-epoch.md) | fixed |
| [A handle that was stranded before the clock was set never got a time](stranded-handle-never-gets-a-time.md) | fixed |

## Epochs and consent

| bug | state |
|---|---|
| [A change from or to 0.4.0's agent can lose a consent that stands](change-of-release-loses-a-consent.md) | fixed |
| [A clean boot gets another epoch than its neighbours](clean-boot-gets-a-drawn-epoch.md) | fixed |
| [`cotime new-epoch` in a guest threw the consent away while the daemon was down](consent-dropped-while-the-daemon-is-down.md) | fixed |
| [Consent does not release a handle that stands ahead in the clock's own epoch](consent-leaves-a-handle-standing.md) | fixed |
| [Going back to 0.4.0's agent passes for consent](downgrade-passes-for-consent.md) | fixed |
| [After an upgrade, a guest that returns to a host uses its first epoch's id again](epoch-id-reused-after-an-upgrade.md) | fixed |
| [A guest that came back to a host used its first epoch's id again](epoch-id-reused-on-return.md) | fixed |
| [An old file that is put back brings a used consent with it](file-put-back-brings-a-spent-consent.md) | fixed |
| [A forced consent is lost at the first sync](forced-consent-is-lost-at-the-first-sync.md) | fixed |
| [A consent that stands on the host does not hold for the daemon's next timescale](hosts-consent-ends-with-the-timescale.md) | fixed |
| [A consent that was given on the host is thrown away when the guest resumes](hosts-consent-is-dropped-at-a-resume.md) | fixed |
| [A consent from the host set the clock back, but not the running applications](hosts-consent-leaves-handles-standing.md) | fixed |
| [`cotime new-epoch` takes any new epoch for the one that it asked for](hosts-consent-passes-for-spent.md) | fixed |
| [A consent that was given to a hung timing thread is lost at a restart](hung-thread-holds-a-consent.md) | fixed |
| [A consent stands again if the agent dies as it uses it, and the page is lost](lost-page-brings-back-a-spent-consent.md) | fixed |
| [A page that is lost with no agent lets another timescale set a handle back without consent](lost-page-needs-no-consent.md) | fixed |
| [A guest that lost its page never again shares an epoch with its neighbours](lost-page-parts-later-epochs.md) | fixed |
| [A consent stands again if the agent dies as it uses it, and the region is lost](lost-region-brings-back-a-spent-consent.md) | fixed |
| [`cotime new-epoch` in a healthy guest begins an epoch](needless-new-epoch-is-not-refused.md) | fixed |
| [A new container under an old name waited for consent](new-container-waits-for-consent.md) | fixed |
| [`cotime new-epoch` says that no consent stands, and the clock is then set back](refused-consent-takes-effect.md) | fixed |
| [A released handle steps back within one epoch, and its cycle falls asleep](release-steps-back-within-an-epoch.md) | fixed |
| [A consent that was said to stand was lost with the agent](restart-forgets-a-consent.md) | fixed |
| [A restart of the agent keeps a consent that is spent](restart-keeps-a-spent-consent.md) | fixed |
| [A second consent on the host is cleared with the first](second-consent-ends-with-the-first.md) | fixed |
| [One consent on the host sets the clock back twice](spent-consent-is-used-again.md) | fixed |
| [An old copy of a region brought back a spent consent, and set open handles back](spent-consent-sets-handles-back.md) | fixed |
| [A consent in a guest that has no bound releases no handle](standing-consent-releases-no-handle.md) | fixed |
| [A consent is lost with the page and the region](two-lost-files-lose-a-consent.md) | fixed |
| [`cotime new-epoch` exits 3 for a consent that no agent has read](unsent-consent-is-said-to-stand.md) | fixed |
| [A guest that nobody vouches for drops a consent that was said to stand](unvouched-guest-drops-a-standing-consent.md) | fixed |
| [An upgrade brings back a consent that 0.4.0's agent used just before it died](upgrade-keeps-a-consent-that-was-just-used.md) | fixed |
| [An upgrade in an outage brings back a consent that 0.4.0 has used](upgrade-keeps-a-spent-consent.md) | fixed |
| [A consent that was used is given again at the next launch](used-consent-reaches-the-next-launch.md) | fixed |
| [After going back to 0.4.0's agent, the host's command leaves a used consent standing](way-back-keeps-a-spent-consent.md) | fixed |
| [After a move, a counter that went back brought the ended epoch back](ended-epoch-is-named-again.md) | fixed |

## Scheduling, crowds and real-time neighbours

| bug | state |
|---|---|
| [The agent's own rounds use up its watchdog's excuse](rounds-use-up-the-watchdogs-excuse.md) | **open** |
| [Guests that had long left made those beside controllers drop out](departed-guests-starve-those-beside-controllers.md) | fixed |
| [On a steered reference, a crowd does not slow its rounds, and drops out](steered-crowd-never-slows-down.md) | fixed |
| [Busy guests are late beside real-time loops of 80% or more, or at 64 to a core](busy-guests-beside-heavy-real-time-loops.md) | **open** |
| [A crowd that boots at once on a few cores can take over 3 s](crowd-boots-late.md) | **open** |
| [In a boot of 128 guests to a core, one that was early could drop out](dense-boot-outlasts-a-young-margin.md) | **open** |
| [On a busy host, an own oscillator was wrong for longer than is promised](own-oscillator-is-wrong-for-longer.md) | **open** |
| [A margin of about 14 ms or less lapses while the agent waits for a controller's gap](shortest-margins-wait-for-a-gap.md) | fixed |
| [Beside a controller that never yields, the agent is slow to save, and to answer anybody but its owner](starved-agent-answers-no-command.md) | **open** |
| [The daemon's turns can make Linux stop a controller that takes over 90% of its core](turns-tip-the-kernels-throttle.md) | **open** |
| [A daemon that may interrupt no controller cannot serve guests beside staggered loops](daemon-with-no-priority-misses-its-guests.md) | **proved limit** |
| [The responders' calls never reach a guest on a core that the daemon may not use](calls-miss-other-cores.md) | fixed |
| [A crashed daemon with a thread on a core that a real-time task fills was slow to end](crashed-daemon-waits-for-a-filled-core.md) | fixed |
| [The regions of guests that had left slowed those that ran](departed-guests-count-as-a-crowd.md) | fixed |
| [A guest now and then leaves SYNCED beside real-time loops](dropouts-beside-real-time-loops.md) | fixed |
| [A flood got the rate limit once from each responder](each-responder-has-a-rate-limit.md) | fixed |
| [Beside loops of 4 to 8 kHz, guests needed over 6 s after a pause](fast-loops-keep-guests-unserved.md) | fixed |
| [Beside real-time loops, one core's guests can take over 3 s to be SYNCED](late-beside-real-time-loops.md) | fixed |
| [The daemon does not start while the CPU that `cpu` names is away](lost-cpu-keeps-the-daemon-down.md) | fixed |
| [Under memory pressure the programs' code was evicted, and every guest dropped out](memory-pressure-evicts-the-code.md) | fixed |
| [The daemon's watchdog did not notice one hung responder among four](one-hung-responder-goes-unnoticed.md) | fixed |
| [With `mode = "poll"`, guests beside staggered loops stayed out of SYNCED](polling-responder-breaks-the-calls.md) | fixed |
| [Process guests that rebooted together flooded the daemon with questions](rebooted-guests-flood-the-daemon-with-questions.md) | fixed |
| [With a short margin, the rescuer interrupted a controller that yields](rescuer-interrupts-a-controller-that-yields.md) | fixed |
| [A guest with a short margin dropped out beside a controller that never yields](rescuer-is-too-slow-for-a-short-margin.md) | fixed |
| [With the state disk hung, the rescuer gave priority 98 to threads that served a plain user](rescuer-lends-to-a-users-work.md) | fixed |
| [With a short margin, the rescuers of 24 idle guests made them drop out](rescuers-of-a-crowd-cause-dropouts.md) | fixed |
| [On an overloaded host, the agents' rescuers starved every guest for good](rescuers-starve-an-overloaded-host.md) | **open** |
| [A responder returns to the core on which a real-time task starved it](responder-returns-under-a-real-time-task.md) | fixed |
| [A guest exceeded its rate limit under its neighbours' names](ring-limit-goes-by-name.md) | fixed |
| [Stalls of the machine kept the daemon real-time](stall-renews-the-daemons-priority.md) | fixed |
| [Real-time turns took 40% of a core where 20% are promised](turns-add-up-on-a-core.md) | fixed |
| [One guest could make Linux stop its neighbours' controllers for 50 ms](turns-fill-a-controllers-gap.md) | fixed |
| [The daemon's turns held a controller for longer the more regions there were](turns-grow-with-the-count-of-regions.md) | fixed |
| [The watchdog killed an agent that was only kept waiting](watchdog-kills-an-agent-that-is-kept-waiting.md) | fixed |
| [Beside a cycle with short sleeps, a guest dropped out for seconds](short-sleeps-starve-the-agent.md) | fixed |
| [Beside a cycle, an unannounced jump stayed SYNCED for up to 1.3 s](jump-is-seen-late-beside-a-cycle.md) | fixed |
| [The agent holds up a controller on its vCPU](agent-holds-up-controllers.md) | **open** |
| [The rescuer spun at priority 99 for as long as a command lasted](rescuer-spins-during-a-command.md) | fixed |
| [A crowd's lifted rounds kept the daemon from every core](lifted-crowd-starves-the-daemon.md) | fixed |

## The daemon: its reference, its regions and the standby

| bug | state |
|---|---|
| [Kills left drafts behind, and the daemon grew with every name](kills-and-departures-leave-litter.md) | **open** |
| [Lost notes hide the standby, or dismiss it](lost-notes-hide-the-standby.md) | **open** |
| [A standby that starts while the daemon is dead serves nobody](unbriefed-standby-serves-nobody.md) | **open** |
| [A new daemon takes the standby's old descriptors for an application's](standby-passes-for-an-application.md) | **open** |
| [A stall of the host's own hypervisor can take a stamp's TAI for good](unseen-stall-takes-a-stamps-tai.md) | **open** |
| [A daemon that starts within a booting crowd may outlast its unit's patience](daemon-that-starts-in-a-crowd-is-ready-late.md) | **open** |
| [A daemon that finds no trace of the last one takes itself for the boot's first](slow-disk-passes-for-a-first-daemon.md) | **open** |
| [Three ways to move a TSC are seen only afterwards](moved-tsc-is-seen-only-afterwards.md) | **proved limit** |
| [A slew of the reference was served as sound, and saved as each guest's frequency](slew-is-served-and-saved.md) | **proved limit** |
| [A correction that no chronyd confirms takes the guests' margin for a minute](unconfirmed-correction-takes-the-margin.md) | **proved limit** |
| [A chronyd that only watches takes the guests' margin on a corrected clock](watching-chronyd-takes-the-margin.md) | **proved limit** |
| [The taint from `clearcpuid=` passed for a write to the TSC](boot-option-passes-for-a-written-register.md) | fixed |
| [While a crowd booted, the daemon sent no sign of life](booting-crowd-trips-the-daemons-watchdog.md) | fixed |
| [The daemon exited if its folder was lost as it started](daemon-exits-if-its-folder-goes-as-it-starts.md) | fixed |
| [A dead standby kept its place](dead-standby-keeps-its-place.md) | fixed |
| [Two daemons ran on one folder after its lock was deleted](deleted-lock-leaves-two-daemons.md) | fixed |
| [After 4,096 names, no new guest is served](departed-guests-use-up-the-ports.md) | fixed |
| [An emptied daemon.lock kept the daemon and agents from starting](emptied-lock-stops-every-start.md) | fixed |
| [A slew that had ended kept every guest out of SYNCED](ended-slew-keeps-guests-out.md) | fixed |
| [A FIFO among the drop-ins makes the program wait for ever at its start](fifo-drop-in-hangs-start.md) | fixed |
| [Beyond about 2,720 guests, the list in `daemon.lock` wrote over its own entries](list-of-regions-overflows.md) | fixed |
| [A program with closed standard descriptors logged into shared memory](log-goes-into-a-region.md) | fixed |
| [A new daemon trusted what the last one would have doubted](new-daemon-has-no-evidence.md) | fixed |
| [A new socket ended the standby's briefing](new-socket-ends-the-briefing.md) | fixed |
| [With no inotify instance left, the daemon refused to start](no-inotify-no-daemon.md) | fixed |
| [A restart after the notes were lost took TAI from old stamps](overlap-unbounds-old-stamps.md) | fixed |
| [With `mode = "poll"`, a takeover could cost every guest its TAI](poll-mode-leaves-the-standby-too-little-time.md) | fixed |
| [A PTP device that comes back is never opened again](ptp-device-is-never-opened-again.md) | fixed |
| [A sound reference lost its timescale to another clock's slew, or to old steps](reference-is-judged-by-a-steered-witness.md) | fixed |
| [Each refused guest cost a full host 13 ms in every pass](refused-guests-trip-the-watchdog.md) | fixed |
| [A restart of a full host gave a running guest's place away](restart-of-a-full-host-displaces-a-guest.md) | fixed |
| [A guest that wrote over an unlisted ring kept the daemon from starting](scribbled-ring-stops-the-daemon.md) | fixed |
| [After a SIGHUP the daemon stays down for over a second](sighup-waits-for-the-timer.md) | fixed |
| [A reference that left its limit slowly raised no alarm](slow-oversteering-raises-no-alarm.md) | fixed |
| [A daemon that got a little time kept its standby idle](slowed-daemon-keeps-the-standby-idle.md) | fixed |
| [A standby that once failed to map a region never tried again](standby-gives-up-on-a-region.md) | fixed |
| [A standby that served alone kept a deleted ring](standby-keeps-the-deleted-ring.md) | fixed |
| [A responder of the standby spun for ever](standby-responder-spins-for-ever.md) | fixed |
| [A standby that lacked a guest kept the daemon from alarming it](standby-swallows-the-alarm.md) | fixed |
| [A standby in another time namespace would have served its own time](standby-with-other-clocks-serves.md) | fixed |
| [A reference that stood still was served on, with no alarm](standing-reference-hangs-a-responder.md) | fixed |
| [On an overloaded host, TAI lapsed beside a standby](tai-lapses-beside-a-standby.md) | fixed |
| [A standby with an old list of guests said that it was ready](unbriefed-standby-says-ready.md) | fixed |
| [A guest that is named `1.10` without quotes silently becomes `1.1`](unquoted-name-read-as-number.md) | fixed |
| [A standby that could not vouch for the reference said that it was ready](unsettled-standby-says-ready.md) | fixed |
| [A TSC that the kernel had declared unstable was accepted](unstable-tsc-is-still-listed.md) | fixed |
| [Unloading the module `msr` hides a write to a CPU register](written-register-is-forgotten.md) | fixed |

## UTC, TAI and system clocks

| bug | state |
|---|---|
| [`cotime doctor --cell` is late to see a jump of the time server](doctor-lags-a-jump-of-the-server.md) | **open** |
| [A leap second that the kernel applies over 7.8 ms late can leave a gap in TAI](late-leap-leaves-a-gap-in-tai.md) | **open** |
| [A card that is read only every 2 s loses GLOBAL now and then](seldom-read-card-loses-global.md) | **open** |
| [A kernel timestamp from between two steps can get a false bound](bridge-cannot-see-between-steps.md) | **proved limit** |
| [After a step ahead and its correction, a bridge gives no bound for the length of the step](bridge-doubts-skipped-times.md) | **proved limit** |
| [A fed guest's system clock does not always leap with its host's](fed-guest-leaps-apart-from-its-host.md) | **open** |
| [A deputy that hangs makes a sound source `silent`](hung-deputy-silences-the-source.md) | **open** |
| [A chronyd that polls its card slowly keeps a stale estimate for over 10 s](slow-poll-keeps-a-stale-estimate.md) | **open** |
| [After a slight breach of the steering limit, a far deadline is wrong for over 20 ms](slight-breach-misleads-deadlines.md) | **open** |
| [Through chrony, the guest's system clock is over 1 µs off when the host starts or ends a slew](system-clock-lags-a-slew-of-the-host.md) | **proved limit** |
| [Translations are wrong for up to 20 ms after the host's system clock steps](translation-lags-a-step.md) | **open** |
| [A ptp4l that is a transparent clock passed our questions on, and is called silent](transparent-clock-cannot-be-asked.md) | **proved limit** |
| [The manual's steering limit of 1 ppm was too low for phc2sys](advised-limit-is-too-low-for-phc2sys.md) | fixed |
| [A host that had just booted trusted a TAI that was 0.2 s from its cell](booting-host-trusts-a-far-tai.md) | fixed |
| [After a step back, a bridge gave no bound for the length of the step](bridge-is-blind-after-a-step-back.md) | fixed |
| [After a step on a leap day, deadlines beyond midnight were 1 s late](cancelled-leap-moves-deadlines.md) | fixed |
| [A leap second that the kernel has cancelled is applied all the same](cancelled-leap-second-is-applied.md) | fixed |
| [`doctor --cell` passed a host whose TAI was never SYNCED](cell-doctor-passes-a-wide-limit.md) | fixed |
| [`doctor --cell` passed a harsh chronyd beside ptp4l](cell-doctor-skips-chronyds-settings.md) | fixed |
| [`doctor --cell` passed hosts that were 300 ms apart, or whose chronyd was dead](cell-is-healthy-with-hosts-apart.md) | fixed |
| [chronyd once got no sample for 20 s](chrony-once-got-no-sample.md) | closed, with no cause found |
| [`smp_synch` stayed GLOBAL beside a chronyd that had died, or that followed something else](chronyd-beside-ptp4l-is-not-asked.md) | fixed |
| [A server that chronyd combined with PTP pulled the host away, and the estimate did not show it](combined-server-is-left-out.md) | fixed |
| [A chronyd that copied a card with no grandmaster stayed `synchronized`](copied-card-stays-synchronized.md) | fixed |
| [A daemon that was started by hand did not see a lost grandmaster](daemon-by-hand-asks-nobody.md) | fixed |
| [A deadline beyond a leap second that is yet to be announced is a second wrong](deadline-beyond-an-unannounced-leap.md) | fixed |
| [A deadline from UTC was SYNCED in a private epoch](deadline-is-synced-in-a-private-epoch.md) | fixed |
| [The deputy cannot read settings that only the group `cotime` may](deputy-cannot-read-the-settings.md) | fixed |
| [The example publisher marked its frames as synchronized with no grandmaster](example-is-synchronized-with-no-source.md) | fixed |
| [A failover between two sound grandmasters took `smp_synch` to 0 for seconds](failover-stops-a-publisher.md) | fixed |
| [A fed system clock that is set back stays wrong for as long](fed-clock-stays-set-back.md) | fixed |
| [A breach of the steering limit went unseen for 16 s](gradual-breach-goes-unseen.md) | fixed |
| [The manual's advice on `maxslewrate` broke the steering limit](maxslewrate-advice-breaks-the-limit.md) | fixed |
| [In an array, a near deadline gives a distant one its bound back](near-deadline-lends-its-bound.md) | fixed |
| [A chronyd with `opencommands` was `bad_reply` for good](opencommands-hides-chronyd.md) | fixed |
| [Beside ptp4l, a precise chronyd made `synchronized` and `smp_synch` flap](precise-chronyd-flaps-beside-ptp4l.md) | fixed |
| [A ptp4l that got no path delay passed for following](ptp4l-with-no-delay-passes-for-following.md) | fixed |
| [Readings still get the wrong UTC after the reference is set back, if the page does not know how far it had got](reference-set-back-is-forgotten.md) | fixed |
| [A restart in a day's last second stopped every cycle on TAI](restart-before-midnight-stops-cycles.md) | fixed |
| [A restart or a stall of the daemon took `smp_synch` to 0 beside a sound grandmaster](restart-blanks-the-quality.md) | fixed |
| [A restart of the daemon forgot the source's worst offset of the last 8 s](restart-forgets-the-worst-offset.md) | fixed |
| [After a restart of the daemon in a leap second, `cotime_from_utc` is a second off](restart-in-a-leap-second.md) | fixed |
| [A sound grandmaster with a slow Sync was called lost after a restart of the daemon](slow-master-is-lost-after-a-restart.md) | fixed |
| [A small step or slew while the daemon is down leaves UTC SYNCED and wrong for good](small-step-in-an-outage-stays-wrong.md) | fixed |
| [The daemon and its standby took each other's replies from chronyd](standby-takes-the-daemons-replies.md) | fixed |
| [The host's standing gave `steering_limit_ppm` as 0](standing-gives-a-limit-of-0.md) | fixed |
| [The host's standing is dated by a clock that has no bound](standing-is-dated-by-a-clock-without-a-bound.md) | fixed |
| [The host's standing was shown as fresh when nothing backed it](standing-outlives-its-evidence.md) | fixed |
| [A fed guest that is stepped before its host announces a leap second misses that leap](step-before-the-announcement-loses-the-leap.md) | fixed |
| [A step that passes for steering leaves UTC wrong for good](step-passes-for-steering.md) | fixed |
| [A step of the system clock is not counted under an alarm](step-under-an-alarm-is-not-counted.md) | fixed |
| [Two steps that cancel while the daemon is stalled leave UTC wrong for good](steps-that-cancel-in-a-stall.md) | fixed |
| [A correction of the TAI offset was taken for the leap second](tai-correction-taken-for-the-leap.md) | fixed |
| [The daemon misread ptp4l and chronyd in set-ups that plants use](time-daemons-state-is-misread.md) | fixed |
| [An error that the time daemon never stated passed for 0, and `synchronized` outlived the grandmaster](unstated-error-passes-for-0.md) | fixed |
| [A deadline in UTC kept its bound through the host's suspend](utc-keeps-its-bound-through-an-alarm.md) | fixed |
| [Old readings got the wrong UTC after the reference was set back](utc-wrong-after-the-reference-is-set-back.md) | fixed |
| [With a steering limit declared, UTC stayed SYNCED and wrong after a step while the daemon was down](utc-wrong-while-the-daemon-is-down.md) | fixed |

## The library: waits, cycles and Python

| bug | state |
|---|---|
| [A slow exchange can end a cycle's trust sooner than it had said](exchange-ends-a-cycles-trust-early.md) | **open** |
| [A Python handler that runs as a wait begins is told of cotime's pipe](python-handler-is-told-of-the-pipe.md) | **open** |
| [Two cycles on one event loop fired out of order](two-cycles-on-one-loop-fire-late.md) | **open** |
| [A forked child's check takes the notice of its parent's watch](inherited-watch-takes-the-notice.md) | **open** |
| [With the tarball's library in a dynamic program, a read could overflow a signal handler's stack](archive-binds-during-a-read.md) | fixed |
| [A backup thread silenced the descriptor for a tick that it could not take](backup-silences-the-descriptor.md) | fixed |
| [Cancelling a thread that used a watch or a bridge aborted the program](cancelled-thread-aborts-in-a-close.md) | fixed |
| [A forked child's signal ends its parent's wait in Python](childs-signal-ends-a-python-wait.md) | fixed |
| [A cycle hid a second disruption, and slept through good ticks](cycle-sleeps-through-ticks.md) | fixed |
| [A cycle's descriptor rang for a tick that had been given already](descriptor-rings-for-a-tick-already-given.md) | fixed |
| [A cycle's descriptor slept through the first tick after the clock was set](descriptor-sleeps-through-the-first-tick.md) | fixed |
| [After a recovery, a slow cycle's wait held up its event loop](descriptors-wait-blocks-the-loop.md) | fixed |
| [An observer's or a fast event loop slept through its first tick after a recovery](event-loop-loses-its-first-tick.md) | fixed |
| [After one overrun, an event loop never slept again](event-loop-never-sleeps-again.md) | fixed |
| [A child that was forked during a process's first `cotime_cycle_open` hung in its own](fork-during-the-first-cycle-hangs.md) | fixed |
| [At a leap second, a UTC cycle's wait blocked its event loop for a second](leap-second-blocks-an-event-loop.md) | fixed |
| [The library cannot be loaded once static thread-local storage is used up](library-needs-static-tls.md) | fixed |
| [A loop with the spare time that the manual asks for hardly sleeps, and `RLIMIT_RTTIME` can end it](loop-with-45us-spare-hardly-sleeps.md) | fixed |
| [Many cycles spun each other late](many-cycles-spin-each-other-late.md) | fixed |
| [After a move, an observer's TAI ticks were off by the difference of two hosts](moved-observer-ticks-by-the-old-host.md) | fixed |
| [After a pause, an observer's cycle gave a tick twice](observer-gets-a-tick-twice.md) | fixed |
| [After a marker, an observer's cycle forgot its last tick](observers-cycle-forgets-its-ticks.md) | fixed |
| [A wait was ON_TIME by a reading from before a slow look for lost files](on-time-before-a-slow-look.md) | fixed |
| [One late wake-up kept a loop from sleeping](one-late-wake-up-ends-sleeping.md) | fixed |
| [A Python program can crash at its exit if a daemon thread is in a wait](python-aborts-at-exit-beside-a-wait.md) | fixed |
| [In Python, a bridge's call with no stamps took no pair](python-bridge-ignores-empty-calls.md) | fixed |
| [Closing a Python cycle left a backup thread waiting for ever](python-close-strands-a-backup.md) | fixed |
| [Unpacking a Python tick set off a garbage collection](python-collects-as-a-tick-is-unpacked.md) | fixed |
| [Python ran a signal's handler between ON_TIME and the caller](python-handler-runs-after-the-verdict.md) | fixed |
| [Python's waits said ON_TIME and returned 60 ms late](python-on-time-after-a-collection.md) | fixed |
| [On Python 3.14 every reading hashed to 0](python-readings-hash-to-zero.md) | fixed |
| [After a Python wait, a signal's byte lands in one of the program's files](python-wait-lets-a-signal-into-a-file.md) | fixed |
| [With a second thread, a signal sometimes does not end Python's wait](python-wait-misses-a-signal.md) | fixed |
| [A signal that comes as a Python wait begins is handled only at its end](python-wait-misses-an-early-signal.md) | fixed |
| [A recheck gave ON_TIME for a tick that it had called UNTRUSTED](recheck-revives-a-tick.md) | fixed |
| [The manual's Rust sample did not build on Debian 12](rust-sample-does-not-build.md) | fixed |
| [The sampler example stopped at a new epoch that was behind](sampler-stops-at-a-new-epoch.md) | fixed |
| [A cycle on TAI forgot its last tick when its translation was interrupted](tai-cycle-forgets-its-ticks.md) | fixed |
| [A seccomp filter that traps killed a wait](trapping-filter-kills-a-wait.md) | fixed |
| [A cycle lost its trust before the time that it had been given](trust-ends-before-it-said.md) | fixed |
| [A cycle on UTC gave a `woke` that was decades off, and could stop ticking](utc-cycle-wakes-decades-off.md) | fixed |
| [A watch with a long interval gave no notice after a brief dropout](watch-sleeps-through-a-recovery.md) | fixed |

## `cotime run`

| bug | state |
|---|---|
| [Under `cotime run`, a busy loop of half `--period` can keep uneven periods](run-busy-half-period-loop-is-uneven.md) | **open** |
| [Under `cotime run`, a signal to the process group comes twice](run-passes-a-groups-signal-twice.md) | **open** |
| [Under `cotime run`, a second loop with a pulse can stay at half its rate](run-delay-keeps-a-pulsed-loop-slow.md) | **open** |
| [`cotime run` misjudges a loop whose other sleeps it has not seen](run-misjudges-sleeps-that-it-never-saw.md) | **open** |
| [Under `cotime run`, a busy loop is late for a few ticks as it locks](run-busy-loop-is-late-as-it-locks.md) | **open** |
| [Under `cotime run`, a recovering loop may fire once between the old phase and the new](run-fires-off-phase-as-it-recovers.md) | **open** |
| [`cotime run` does not recognize every loop that follows another clock](run-misses-some-steered-loops.md) | **open** |
| [Under `cotime run`, a loop with little to spare wakes microseconds late](run-tight-loop-wakes-late.md) | **open** |
| [Under `cotime run`, a timerfd is early for a read that the library does not see](run-timer-is-early-through-a-duplicate.md) | **open** |
| [Under `cotime run`, a deadline that bypasses the C library is not translated](run-direct-deadlines-are-not-moved.md) | **proved limit** |
| [Under `cotime run`, a second loop finds itself late](run-second-loop-finds-itself-late.md) | **proved limit** |
| [`cotime run` takes the jitter of a steady loop for steering](run-takes-jitter-for-steering.md) | **open** |
| [Under `cotime run`, a busy second loop fired every other time off its tick](run-busy-loop-fires-two-at-once.md) | fixed |
| [A thread that ended within a replaced call aborted the program](run-cancelled-thread-aborts.md) | fixed |
| [With `--relative-sleeps`, chance decided which of two sleeps was the tick](run-chance-picks-the-tick.md) | fixed |
| [A child that started while the agent was down was never signalled](run-child-without-a-clock.md) | fixed |
| [After an upgrade, the new children of a running `cotime run` were off the schedule](run-children-after-an-upgrade.md) | fixed |
| [Under `cotime run`, a timer for chores made a servo fire a burst](run-chore-timer-rushes-the-servo.md) | fixed |
| [A child's clock went back between its libraries' constructors and `main`](run-clock-goes-back-as-a-child-starts.md) | fixed |
| [The program's clock went back in a new thread, and across `exec`](run-clock-goes-back-in-a-new-thread.md) | fixed |
| [Under `cotime run`, a bad pointer was a crash and not `EFAULT`](run-crashes-on-a-bad-pointer.md) | fixed |
| [With `--relative-sleeps`, a fixed sleep of whole periods could end early](run-cuts-a-fixed-sleep-short.md) | fixed |
| [With `--relative-sleeps`, a second loop's pulse changed its width](run-delay-changes-a-relative-pulse.md) | fixed |
| [The preloaded library displaced a program's own C++ runtime](run-displaces-the-cxx-runtime.md) | fixed |
| [`cotime run` did not say that its signal had ended the program](run-does-not-report-its-signal.md) | fixed |
| [Under `cotime run`, a second loop that overran as it started could stay at half its rate](run-early-overruns-halve-a-loop.md) | fixed |
| [A poller that had ended kept a later controller off the schedule](run-ended-poller-stops-the-steps.md) | fixed |
| [Under `cotime run`, `epoll_wait` could time out 1 ms late beside a timerfd](run-epoll-times-out-late.md) | fixed |
| [Two threads with one deadline fired a period apart](run-equal-deadlines-fire-apart.md) | fixed |
| [Under `cotime run`, a loop whose period kept falling gained time](run-falling-period-gains-time.md) | fixed |
| [A loop with little time to spare starved the threads below it](run-fast-thread-starves-others.md) | fixed |
| [A program hung in `dlopen` if a module waited for its own thread](run-first-call-deadlocks-in-dlopen.md) | fixed |
| [A child that was forked beside a timer's loop hung](run-forked-child-hangs.md) | fixed |
| [A signal's handler that touched the timer hung its loop](run-handler-deadlocks-on-a-timer.md) | fixed |
| [`cotime run` hung a timer that was not on `CLOCK_MONOTONIC`](run-hangs-a-timer-on-another-clock.md) | fixed |
| [Under `cotime run`, a service got no watchdog and no sockets](run-hides-the-watchdog.md) | fixed |
| [Under `cotime run`, an ignored signal made `epoll_wait` fail](run-ignored-signal-ends-epoll.md) | fixed |
| [`cotime run` knocked an EtherCAT master out of step](run-knocks-a-steered-loop-out-of-step.md) | fixed |
| [`cotime run` kept an ignored stop, and a jump left a thread uncancellable](run-leaves-a-stop-or-a-state-behind.md) | fixed |
| [A loop with two sleeps in each period had no fixed phase](run-loop-with-two-sleeps.md) | fixed |
| [Under `cotime run`, a stall moved the tick to a loop's other sleep](run-new-start-moves-the-tick.md) | fixed |
| [Under `cotime run`, a slow timerfd could be ready with nothing to read](run-polled-timer-is-ready-too-soon.md) | fixed |
| [Timers that a pool of threads served fired off their ticks](run-pooled-timers-lose-ticks.md) | fixed |
| [Under `cotime run`, a timerfd loop's pulse lasted a whole period](run-pulse-loses-its-width.md) | fixed |
| [Under `cotime run`, a loop's other sleeps were taken for another loop](run-pulses-pass-for-another-loop.md) | fixed |
| [Some timed waits were not translated, and one was that should not be](run-raw-waits-keep-the-wrong-clock.md) | fixed |
| [A read that may not block waited for an expiry an hour away](run-read-waits-for-a-new-setting.md) | fixed |
| [The report left out most of the ticks that a loop had skipped](run-report-hides-skipped-ticks.md) | fixed |
| [The report of `cotime run` called a loop on time that had stopped sleeping](run-report-misses-a-silent-loop.md) | fixed |
| [A timer that was set again and again made the program's clock fast](run-restarts-speed-up-the-clock.md) | fixed |
| [Under `cotime run`, a fast loop that paused took the step that it had been refused](run-resumed-train-steps-the-clock.md) | fixed |
| [A second loop stood for a period after a marker](run-second-loop-skips-a-tick.md) | fixed |
| [Processes that shared a timer counted its expiries twice](run-shared-timer-counts-twice.md) | fixed |
| [The signal of `--on-untrusted` did not end the sleep](run-signal-does-not-end-the-sleep.md) | fixed |
| [Each read of a slow timer stopped a fast loop](run-slow-timer-blocks-a-loop.md) | fixed |
| [Under `cotime run`, a slow timer stopped the fast one as it locked](run-slow-timer-stops-the-fast-one.md) | fixed |
| [Under `cotime run`, a second loop that began again when late lost cycles](run-slows-a-loop-that-restarts-when-late.md) | fixed |
| [`cotime run` stepped the clock of a steered loop when the phase moved a little](run-small-leap-steps-a-steered-loop.md) | fixed |
| [`cotime run` took one small overrun for steering](run-small-overrun-passes-for-steering.md) | fixed |
| [Under `cotime run`, a fast loop's spin halved the rate of a slower one](run-spin-starves-a-slower-loop.md) | fixed |
| [Under `cotime run`, a loop stood for a second while the library opened the clock](run-stalls-a-loop-to-open-the-clock.md) | fixed |
| [SIGTSTP stopped `cotime run`, and its program fired on](run-stop-signal-is-not-passed-on.md) | fixed |
| [A timer that had been stopped still fired](run-stopped-timer-fires.md) | fixed |
| [Two threads' clocks parted without limit](run-threads-clocks-part.md) | fixed |
| [Under `cotime run`, a tight timerfd loop left little to the threads below it](run-tight-timer-takes-the-spare-time.md) | fixed |
| [A timer's loop got the signal of lost trust only at its next tick](run-timer-is-signalled-late.md) | fixed |
| [Under `cotime run`, one late tick left a timerfd loop late for good](run-timer-stays-late.md) | fixed |
| [Under `cotime run`, short fast loops made a steady one fire twice](run-trains-make-a-servo-fire-twice.md) | fixed |
| [Under `cotime run`, a child of `vfork` could make its parent's timer early](run-vforked-child-loses-a-timer.md) | fixed |

## Calibration and state disks

| bug | state |
|---|---|
| [An agent that stops beside a waiting disk keeps no time for 1.2 s](stop-beside-a-waiting-disk-keeps-no-time.md) | fixed |
| [A calibration that both disks lose is gone, and nothing says so](both-copies-lost-unreported.md) | **proved limit** |
| [An acknowledged save was replaced on both disks by an older one that had failed](acknowledged-save-rolled-back.md) | fixed |
| [Agents that share a state folder could erase each other's records](agents-erase-each-others-records.md) | fixed |
| [Two agents with one state folder list each other's dropouts, and write over each other's acknowledged calibration](agents-share-a-state-folder.md) | fixed |
| [Each boot took more off the stored asymmetry](boots-wear-down-the-asymmetry.md) | fixed |
| [A power cut could lose a deposit, and one that could not be read passed for none](deposit-in-a-new-folder-is-lost.md) | fixed |
| [A save by 0.4.0's agent is outranked by an older record that it could not see](earlier-agents-save-is-outranked.md) | closed with the code for older releases |
| [An early save overwrote an acknowledged asymmetry with 0](early-save-drops-the-asymmetry.md) | fixed |
| [`calibration show` gives a failed save's record as durable, and it is lost with one disk](failed-save-shown-as-durable.md) | fixed |
| [A frequency was stored that the counter never had](frequency-that-the-counter-never-had.md) | fixed |
| [A change of steering within the limit was saved as the guest's frequency](gentle-slew-is-saved.md) | fixed |
| [A hung state disk held up the daemon's start](hung-disk-holds-up-the-daemons-start.md) | fixed |
| [A state folder that hung got a healthy agent killed, and held up the next one's start](hung-state-folder-stops-the-agent.md) | fixed |
| [A program that was killed while its state disk hung kept its lock from its successor](killed-program-keeps-its-lock.md) | fixed |
| [With a narrow envelope, a save stored a frequency that nobody had measured](narrow-envelope-passes-for-a-measurement.md) | fixed |
| [A neighbour's date let a failed save replace an acknowledged one](neighbours-date-lifts-a-failed-save.md) | fixed |
| [A backup in one file is overlaid by the log that lies beside it](old-log-overlays-a-backup.md) | fixed |
| [A delay that passed soon after a boot replaced the stored asymmetry](passing-delay-replaces-the-stored-asymmetry.md) | fixed |
| [A short pause could wipe a learned asymmetry, and its acknowledged save](pause-wipes-a-learned-asymmetry.md) | fixed |
| [A guest that is paused in a save holds up every guest that shares its state folder](paused-guest-holds-up-a-shared-folder.md) | fixed |
| [A calibration on a read-only disk was never read](read-only-copy-is-not-read.md) | fixed |
| [A guest whose counter was beyond `envelope_max_ppm` did not use its calibration](record-beyond-the-envelope-is-not-used.md) | fixed |
| [A guest that returned to a host started from nothing, though that host held its record](record-for-this-host-unused.md) | fixed |
| [A restart of the agent could invent an asymmetry](restart-invents-an-asymmetry.md) | fixed |
| [A restarted agent dropped the learned asymmetry, and saved worse values over the acknowledged ones](restart-loses-the-asymmetry.md) | fixed |
| [Restoring a state folder under a running program erased the backup's displaced records](restore-erases-displaced-records.md) | fixed |
| [A running program spoils a restore that it sees half done](restore-is-lost-midway.md) | fixed |
| [A running store deletes a deposit that is being restored](restore-loses-a-deposit.md) | fixed |
| [A newer copy that was restored under a running agent was replaced by the agent's older one](restored-copy-overwritten.md) | fixed |
| [A deposit that is restored last was read late](restored-deposit-is-read-late.md) | fixed |
| [An identity that returned was told that nothing had been saved](returning-owner-has-no-record.md) | fixed |
| [One run as root keeps the daemon's user from saving](roots-run-locks-the-daemon-out-of-its-store.md) | fixed |
| [A save that follows a restore is acknowledged, and lost at a power cut](save-after-a-restore-is-not-flushed.md) | fixed |
| [`calibration show` said that nothing was saved when one copy was empty and the other could not be read](show-denies-an-unreadable-record.md) | fixed |
| [A slew in the daemon's absence was saved as the guest's frequency](slew-beside-standby-is-saved.md) | fixed |
| [A starved agent said that a sound disk had timed out](starved-agent-blames-its-disk.md) | fixed |
| [A failed save can outrank a later acknowledged one when the dates do not tell them apart](undatable-failed-save-outranks.md) | fixed |
| [After a host's upgrade, a failed save can still replace the acknowledged record](upgraded-daemon-never-gets-the-date.md) | fixed |
| [The watchdog kills an agent that stops beside a hung state disk](watchdog-kills-a-stop-beside-a-hung-disk.md) | fixed |
| [A whole backup of the calibration is set aside as damaged, and its records are dropped](whole-backup-set-aside.md) | fixed |
| [At a stated rate a saved asymmetry went unused, though `started_from` named it](saved-asymmetry-comes-too-late.md) | fixed |
| [With no machine id, a new host name lost the calibration](calibration-hangs-on-the-host-name.md) | fixed |

## Event logs and the audit

| bug | state |
|---|---|
| [`audit` said good for a reading that followed a lost page](audit-misses-a-late-follower.md) | **open** |
| [`audit` says good while an observer that had read ahead has no bound](audit-misses-an-observer-that-read-ahead.md) | **open** |
| [A host stays unknown after a VM with a deleted region has ended](ended-vm-keeps-its-host-unknown.md) | **open** |
| [A file that was lost and put back left no trace, so the audit said good](file-that-is-put-back-is-audited-good.md) | **open** |
| [For 2 s after a boot, `events` gives a length to a dropout that ended unseen](fresh-boot-lengthens-an-unseen-dropout.md) | **open** |
| [A page that is lost with no agent hides a wrong stretch](lost-page-hides-a-wrong-stretch.md) | **proved limit** |
| [A host was good while one of its VMs had no region](host-is-good-beside-a-vm-with-no-region.md) | **proved limit** |
| [A marked jump is logged as `found_wrong` if its marker is lost with the region](lost-marker-is-found-wrong.md) | **open** |
| [A reboot that repeats dates hides the end of the last boot](reboot-repeats-unwatched-dates.md) | **open** |
| [A process guest that is launched again stays unknown](relaunch-stays-unknown.md) | **open** |
| [Two steps of the system clock that nobody saw hide a second pass](two-unseen-steps-hide-a-pass.md) | **open** |
| [A marker with no date makes the dropout before it planned](undated-marker-excuses-a-dropout.md) | **proved limit** |
| [`audit` and `events` never ended beside a hung disk](audit-hangs-behind-the-daemon.md) | fixed |
| [What `audit` and `events` got wrong against applications' readings](audit-held-against-readings.md) | fixed |
| [`audit` said good for one reading after a region was lost at an agent's start](audit-misses-a-follower-after-a-lost-region.md) | fixed |
| [`audit` said good for wrong readings that a marker hid](audit-misses-a-jump-before-a-marker.md) | fixed |
| [A region that was blanked was logged as a planned stop](blanked-region-is-a-planned-stop.md) | fixed |
| [A boot with the clock behind made bad time good](boot-behind-hides-a-pass.md) | fixed |
| [A system clock that was set back hid a dropout](clock-set-back-hides-a-dropout.md) | fixed |
| [A region that was replaced by a copy was logged as a planned marker](copied-region-is-a-planned-marker.md) | fixed |
| [A crash lost the last dropouts of UTC from the log, and a step hid one](crash-loses-utc-dropouts-from-the-log.md) | fixed |
| [A running VM whose region was deleted passed for one that had been shut down](deleted-region-passes-for-a-shutdown.md) | fixed |
| [A dropout went on for ever after its guest had left](dropout-outlives-its-guest.md) | fixed |
| [The agent's dates left out readings that were not SYNCED](dropouts-that-the-agent-misdated.md) | fixed |
| [`audit` said good if the agent died just as it first set the clock](early-kill-hides-a-lost-page.md) | fixed |
| [A pause in a guest's first second makes SYNCED time bad](early-pause-stretches-a-boot.md) | fixed |
| [The audit invented 2 ms of wrong readings](empty-wrong-stretch-is-moved.md) | fixed |
| [The host dated an ended dropout late by a later pause](ended-dropout-is-dated-late.md) | fixed |
| [After a full disk, the log had some events twice](event-logged-twice.md) | fixed |
| [`cotime events` said "No dropouts." of a period whose lines were missing](events-calls-a-gap-quiet.md) | fixed |
| [`events` gave an all-clear while an application was on a lost page](events-clears-time-on-a-lost-page.md) | fixed |
| [`cotime events` gave an all-clear for time that nobody watched](events-clears-time-that-nobody-watched.md) | fixed |
| [`events --since` said that lines were missing which it had not read](events-invents-missing-lines.md) | fixed |
| [`cotime events` printed nothing and exited 0 for a folder with no log](events-is-silent-in-the-wrong-folder.md) | fixed |
| [`events` listed lines for time that was proved good](events-lists-lines-for-good-time.md) | fixed |
| [`cotime events` says "No dropouts." when its link leads nowhere](events-says-none-behind-a-dangling-link.md) | fixed |
| [`cotime events --regions` says "No dropouts." though the log has some](events-says-none-without-its-link.md) | fixed |
| [`cotime events` denied the dropouts of a day that was asked for by its date](events-takes-a-day-for-its-midnight.md) | fixed |
| [`cotime events` waited for ever for a disk that hangs](events-waits-for-a-hung-disk.md) | fixed |
| [Retries on a failing disk push the flushed events out of the log](failed-flushes-wipe-the-log.md) | fixed |
| [A load that fails is logged as a dropout](failed-load-is-logged-as-a-dropout.md) | fixed |
| [A full or read-only disk gave the host an all-clear](failing-disk-gives-an-all-clear.md) | fixed |
| [A fault just before a new launch under the same name is not in the host's log](fault-before-a-relaunch-vanishes.md) | fixed |
| [A fault just before a guest's stop was logged as part of the plan](fault-before-a-stop-vanishes.md) | fixed |
| [Finishing an upgrade from 0.5.0 is booked as a lost page](finished-upgrade-is-an-unplanned-dropout.md) | fixed |
| [What a new agent found in its first round was missing from the guest's log](first-round-is-not-logged.md) | fixed |
| [A guest with dates in the future pushed all others out of `cotime events`](future-dates-crowd-out-events.md) | fixed |
| [The time outside SYNCED left out a gap if the clock began again at an old time](guessed-clock-hides-a-gap.md) | fixed |
| [The host logs nothing of a guest that comes and goes while its disk hangs](guest-is-unlogged-beside-a-hung-disk.md) | fixed |
| [A guest made its host unknown for time in which it was not there](guest-spoils-the-time-before-it-came.md) | fixed |
| [A guest that left during an outage was left out of the host's audit](guest-that-left-in-an-outage-is-left-out.md) | fixed |
| [A held clock dated its dropout late, and a guest's `events` cleared the start](held-clock-dates-its-dropout-late.md) | fixed |
| [The time outside SYNCED left out a held clock's wait](held-clock-shortens-the-time-outside.md) | fixed |
| [An agent that hung just after a marker left its dropout planned](held-up-agent-passes-for-a-pause.md) | fixed |
| [A host's boot deleted the logs of all but 256 guests](host-boot-deletes-histories.md) | fixed |
| [The host's log left out wrong stretches and lost events without a word](host-log-has-silent-gaps.md) | fixed |
| [An agent that is killed while it writes its report loses the guest's counts](kill-in-a-report-resets-the-counts.md) | fixed |
| [After a daemon was killed as it started, a guest's stop was never logged](killed-start-clears-the-roll-call.md) | fixed |
| [A late disk or a slow first exchange left calm time unknown](late-disk-loses-calm-time.md) | fixed |
| [A leap of the counter is booked as an outage of its own length](leap-is-booked-as-an-outage.md) | fixed |
| [A change of settings under `tai` calls right readings wrong](leaving-tai-is-found-wrong.md) | fixed |
| [A page that is lost with no agent books the whole uptime as time outside SYNCED](lost-page-books-the-uptime.md) | fixed |
| [After a page is lost with no agent, the guest's log tells of changes that never happened](lost-page-is-logged-as-a-proved-bound.md) | fixed |
| [A page that is lost while no agent runs is logged as a reboot](lost-page-is-logged-as-a-reboot.md) | fixed |
| [A dropout was listed twice after an upgrade of the daemon from 0.3.0](lost-page-listed-twice.md) | fixed |
| [A region that was put back, or left for another host's, had right readings found wrong](lost-region-blames-right-readings.md) | fixed |
| [A lost region is logged as a fault of the host's reference](lost-region-blames-the-reference.md) | fixed |
| [A lost region is logged as `found_wrong`, though the readings were right](lost-region-calls-right-readings-wrong.md) | fixed |
| [A lowered steering limit was logged as `daemon_silent`](lower-steering-limit-blames-the-daemon.md) | fixed |
| [A marked jump after a lost region calls right readings wrong](marker-after-a-lost-region-calls-right-readings-wrong.md) | fixed |
| [One marker made the outage of a hung agent a planned one](marker-excuses-a-held-agent.md) | fixed |
| [A marker during an agent's outage made the whole dropout a planned one](marker-makes-an-outage-planned.md) | fixed |
| [A VM that moved away and back called its first dropout good](move-back-hides-a-dropout.md) | fixed |
| [The roll and the passes first put good time in doubt](new-audit-doubts-good-time.md) | fixed |
| [A host that received a VM misdated its earlier dropouts for good](new-host-misdates-dropouts.md) | fixed |
| [A restart with other settings passes for a dead agent](new-settings-pass-for-a-dead-agent.md) | fixed |
| [A dropout across a new timescale began in 1970](new-timescale-backdates-a-dropout.md) | fixed |
| [A change of the reference while no agent runs can falsify a dropout's length](new-timescale-shortens-a-lost-pages-dropout.md) | fixed |
| [On a host with an agent of its own, four commands cleared VMs that had no time](node-hides-its-hosts-guests.md) | fixed |
| [A guest's log from 0.5.0 was dated a second early](old-guest-log-is-dated-early.md) | fixed |
| [After a way back and a second upgrade, the host logs a dropout that never was](old-roll-call-invents-a-dropout.md) | fixed |
| [One loss of events was told again in every later line](one-loss-is-told-for-ever.md) | fixed |
| [A pause that ended on a new timescale was logged without its length, and late](pause-missing-on-a-new-timescale.md) | fixed |
| [A frozen pause passed for a step of the system clock](pause-passes-for-a-clock-step.md) | fixed |
| [A restart with a higher steering limit logged `found_wrong`](raised-limit-convicts-right-readings.md) | fixed |
| [A range of times was taken for a time in a zone](range-is-taken-for-a-zone.md) | fixed |
| [A guest's reboot or shutdown is missing from the host's event log](reboot-during-daemon-outage-unlogged.md) | fixed |
| [The host logs a reboot as lasting a second, however long the guest had no clock](reboot-is-logged-as-short.md) | fixed |
| [A dead agent's dropout stayed planned if the guest then rebooted](reboot-leaves-a-dropout-planned.md) | fixed |
| [A step of the reference or a leap went into a logged length](reference-step-goes-into-a-dropout.md) | fixed |
| [A guest whose region the daemon could not use passed for one that had been shut down](refused-region-passes-for-a-shutdown.md) | fixed |
| [A region that was back before its agent looked was logged as `found_wrong`](region-that-is-put-back-is-found-wrong.md) | fixed |
| [A guest that is launched again at once has no dropout until its next agent runs](relaunch-with-no-agent-is-unlogged.md) | fixed |
| [A restart of the agent forgot a gap that waited for an exchange](restart-forgets-an-unconfirmed-gap.md) | fixed |
| [A restarted daemon logs its guests' last dropouts again](restarted-daemon-logs-again.md) | fixed |
| [Restarts of the agent kept a long dropout planned](restarts-keep-a-dropout-planned.md) | fixed |
| [A restored backup gave an all-clear for the time that it lacked](restore-gives-an-all-clear.md) | fixed |
| [A restore made an old dropout last until now](restore-stretches-a-dropout.md) | fixed |
| [A guest's restored log called SYNCED time bad](restored-guest-log-stretches-a-dropout.md) | fixed |
| [A restored log of the host kept a dropout open](restored-log-keeps-a-dropout-open.md) | fixed |
| [A revert to a snapshot overwrote an unplanned dropout](revert-erases-a-dropout.md) | fixed |
| [After a revert, `events` listed one dropout across all the time since the snapshot](revert-stretches-a-dropout.md) | fixed |
| [Setting the clock back turned a host's unknown time good](second-pass-fills-a-gap-in-the-roll.md) | fixed |
| [After a lost page, a second start in one outage forgets the dropout](second-start-forgets-a-lost-page.md) | fixed |
| [A log that guests share says that events were lost](shared-log-invents-losses.md) | fixed |
| [Guests that shared a state folder rotated their log away](shared-log-is-rotated-away.md) | fixed |
| [`22:00-06:00` was read as one time](shift-passes-for-a-zone.md) | fixed |
| [A plain shutdown was sometimes logged as `reference_broke`](shutdown-blames-the-reference.md) | fixed |
| [A clean move was logged as `region_deleted` if a command on the host was held up](slow-command-makes-a-shutdown-unplanned.md) | fixed |
| [A sleep hook that was held up made every guest log right readings as wrong](slow-sleep-hook-calls-readings-wrong.md) | fixed |
| [After the way back and a second upgrade, a dropout that had ended goes on for ever](stale-backlog-reopens-a-dropout.md) | fixed |
| [Four wrong dates, lengths and causes in the agent's report](statistics-count-what-readers-never-had.md) | fixed |
| [A stop just after a lost page left that loss uncounted](stop-after-a-lost-page-is-good.md) | fixed |
| [A clean stop of the agent lost its last second of events](stop-loses-the-last-events.md) | fixed |
| [A reboot stretches an old `guest_stopped` over the time since the VM's return](stop-outlasts-the-guests-return.md) | fixed |
| [A stray folder among the host's logs made `cotime events` fail](stray-folder-fails-events.md) | fixed |
| [The holdover before a long outage's dropout was called `unconfirmed`](strayed-line-confirms-nothing.md) | fixed |
| [The time outside SYNCED takes in a jump of the counter](time-outside-synced-follows-the-counter.md) | fixed |
| [A dropout that ended unseen made all the time until the next boot bad](unseen-end-makes-synced-time-bad.md) | fixed |
| [`cotime events --until` leaves out dropouts from before that time](until-drops-its-decimals.md) | fixed |
| [A UTC dropout lasted 57 years, or never aged, after a change of reference](utc-dropout-spans-two-timescales.md) | fixed |
| [`events --utc` gave an empty list for dropouts in the daemon's absence](utc-events-miss-the-standbys-time.md) | fixed |
| [A VM that visited a host changed the verdict on its past](visitor-spoils-a-hosts-past.md) | fixed |
| [Events that waited for the disk died with the daemon](waiting-events-die-with-the-daemon.md) | fixed |
| [Events that waited for a full disk vanished when the agent was restarted](waiting-events-lost-at-a-restart.md) | fixed |
| [The sleep hook, a new timescale and an unreadable device called right readings wrong](warning-calls-right-readings-wrong.md) | fixed |
| [Going back to 0.4.0 and upgrading again calls right readings wrong](way-back-calls-right-readings-wrong.md) | fixed |
| [Going back to 0.6.0 left some seconds unwatched](way-back-loses-watched-time.md) | fixed |
| [A spell of 0.6.0 turned a host's unknown time good](way-back-turns-unknown-good.md) | fixed |
| [After a leap and a new epoch, the wrong stretch ends in the future](wrong-stretch-ends-in-the-future.md) | fixed |
| [A region that was written over with zeros left no trace](zeroed-region-is-audited-good.md) | fixed |

## Status, the doctor, metrics and alerts

| bug | state |
|---|---|
| [A restart of the daemon hides a fault of the reference from `CotimeReferenceBroken`](restart-hides-a-fault-from-its-alert.md) | **open** |
| [A revert to a later snapshot of the same boot pages for old faults](revert-to-a-later-snapshot-pages.md) | **open** |
| [`mark` and `status` can take 25 s while deleted regions are held](held-regions-slow-the-commands.md) | **open** |
| [An alarm passed for a sign of life of a stopped daemon](alarm-passes-for-a-live-daemon.md) | fixed |
| [An alert outlasted the cure that the runbook gave for it](alert-outlasts-its-cure.md) | fixed |
| [Alerts took a stratum for a class, and a restored boot for a new one](alerts-compare-unlike-things.md) | fixed |
| [A dropout before a guest's first scrape raised no alert](alerts-need-an-earlier-scrape.md) | fixed |
| [A VM that was launched with a blank device had no series, so nothing paged](blank-launch-never-pages.md) | fixed |
| [`cotime capture` left out most exchanges, and said that it had missed none](capture-drops-its-tail.md) | fixed |
| [A command held up the agent's stop for 3 s](command-holds-up-the-agents-stop.md) | fixed |
| [The dashboard leaves out a marked dropout that became unplanned](dashboard-hides-an-unplanned-dropout.md) | fixed |
| [The doctor blamed the CPUs for a PTP device that is slow to read](doctor-blames-cpus-for-a-slow-device.md) | fixed |
| [The doctor blamed scheduling for a leap of the counter](doctor-blames-scheduling-for-a-leap.md) | fixed |
| [The doctor blames the daemon if every region is closed to it](doctor-blames-the-daemon-for-a-closed-region.md) | fixed |
| [The host's doctor is healthy beside a VM that has lost its region](doctor-misses-a-guest-with-no-region.md) | fixed |
| [The doctor passes an application that is left on an earlier page](doctor-passes-a-stranded-application.md) | fixed |
| [The tools denied that a standby served, if the daemon died just after a fault](guest-denies-a-serving-standby.md) | fixed |
| [In a quick crash loop, guests named a standby that did not exist](guest-names-a-standby-that-is-not-there.md) | fixed |
| [The doctor says `healthy`, and `calibration show` says that the guest's copy is `ok`, while the state disk hangs](hung-disk-called-healthy.md) | fixed |
| [A guest with no clock does not page until a dead agent's margin has run out](long-margin-delays-the-page.md) | fixed |
| [One link that leads to itself in the folder of regions makes `status` and `doctor` fail for every guest](looping-link-fails-status.md) | fixed |
| [Commands exited 0 when their output could not be written](lost-output-exits-0.md) | fixed |
| [A mark turns a dead agent into a warning](mark-hides-a-dead-agent-from-the-doctor.md) | fixed |
| [One marker turned off the only page for a guest whose agent was dead](marker-silences-a-dead-agent.md) | fixed |
| [One request to the metrics port takes memory without limit](metrics-request-takes-all-memory.md) | fixed |
| [A long trailer on the metrics port aborts the daemon](metrics-trailer-aborts-the-daemon.md) | fixed |
| [What is counted as the daemon returns raises no alert after 5 minutes](no-alert-after-a-long-outage.md) | fixed |
| [After a lost page and another timescale, old trouble pages for good](old-trouble-pages-for-good.md) | fixed |
| [A restart of the daemon takes a running VM with a deleted region out of the metrics](restart-drops-a-lost-vm-from-the-metrics.md) | fixed |
| [A revert to a snapshot passed for a reboot, and paged for old faults](revert-to-a-snapshot-pages.md) | fixed |
| [After going back to 0.3.0, the host showed the last agent's shortfalls until a reboot](shortfall-outlives-its-agent.md) | fixed |
| [`CotimeGuestSilent` paged while the guest was still SYNCED](silent-agent-pages-while-synced.md) | fixed |
| [The host counted a guest with no agent as SYNCED, whatever had become of it](stale-guest-counted-as-synced.md) | fixed |
| [The standby's shortfalls reached only its own log](standbys-shortfalls-are-not-shown.md) | fixed |
| [`cotime status` crashed after it had printed its answer](status-crashes-as-it-ends.md) | fixed |
| [A plain user's `status` failed on a machine with the packaged daemon](status-fails-beside-a-closed-default-folder.md) | fixed |
| [`status` and the metrics show a faultless guest while an application is left on a lost page](status-hides-a-stranded-handle.md) | fixed |
| [The doctor calls a stopped daemon `serving`, and exits 0](stopped-daemon-called-serving.md) | fixed |
| [The doctor's advice on a missing TAI offset was false for linuxptp](tai-advice-cannot-help.md) | fixed |
| [`cotime wait` gave up on a page that the agent was about to replace](wait-gives-up-on-a-cut-page.md) | fixed |
| [The widest recent bound left out the readings on a lost folder](widest-bound-forgets-a-lost-folder.md) | fixed |
| [The widest recent bound misses the reading at a lost page](widest-bound-misses-a-lost-page.md) | fixed |

## Virtual machines: devices, hooks, marks and `qualify`

| bug | state |
|---|---|
| [On `nvdimm`, a load loses the consent that was left for its launch](nvdimm-load-loses-a-consent.md) | **open** |
| [After a DIMM is plugged in, a restart of libvirtd ends an attached VM](plugged-memory-ends-an-attached-vm.md) | **open** |
| [A post-copy migration loses a VM that has the `nvdimm` carrier](post-copy-loses-an-nvdimm-vm.md) | **open** |
| [An attached ivshmem device is blank when it is plugged in again](replugged-device-is-blank.md) | **open** |
| [A guest's boot brings back PCI devices that the user has removed](rescan-brings-back-removed-devices.md) | **open** |
| [A real-time guest that has been restored hangs at power-off](restored-real-time-guest-hangs-at-its-end.md) | **open** |
| [A transient VM with a space in its name is another guest at each start](transient-vm-changes-its-name.md) | **open** |
| [A VM that has never been let run counts as a broken guest](unused-launch-is-a-broken-guest.md) | **open** |
| [`detach` leaves PCI controllers behind](detach-leaves-controllers.md) | **proved limit** |
| [The `<clock>` that `attach` adds fails libvirt's schema](added-clock-fails-the-schema.md) | fixed |
| [`attach` mispredicts a VM's addresses and slots, and the VM no longer starts](addresses-and-slots-are-mispredicted.md) | fixed |
| [An agent that was held up writes into another program's device](agent-writes-into-another-device.md) | fixed |
| [`attach --all` moved a VM to the default folder of regions](attach-all-moves-a-vms-regions.md) | fixed |
| [`attach --xml` deletes a template's lines](attach-deletes-template-lines.md) | fixed |
| [`attach` and `detach` throw away NUMA cells that the user has edited](attach-drops-later-edits.md) | fixed |
| [`attach` edits one branch of a template](attach-edits-one-branch-of-a-template.md) | fixed |
| [`attach --xml` writes UTF-8 under another encoding's declaration](attach-garbles-other-encodings.md) | fixed |
| [An attachment is not recognised under other namespace prefixes](attach-misses-other-prefixes.md) | fixed |
| [`attach` with ivshmem renames a guest's network card](attach-renames-the-network-card.md) | fixed |
| [`attach --xml` drops a file's access control list, and parts it from its other names](attach-replaces-the-file.md) | fixed |
| [An attached VM ignores a change of its memory](attached-vm-cannot-be-resized.md) | fixed |
| [Six kinds of definition cannot start after `attach` has exited 0](attached-vm-cannot-start.md) | fixed |
| [A clone that is plugged in again after a restore gets its original's region](clone-plugs-in-its-originals-region.md) | fixed |
| [The hook for a CPU that comes online exited 0 for a marker with no date](cpu-hook-hides-an-undated-marker.md) | fixed |
| [With no daemon, a CPU that came online marked no VM if the regions had been moved](cpu-rule-misses-moved-regions.md) | fixed |
| [A pmem region that was cut short was marked where its VM never looks](cut-pmem-region-marked-at-the-wrong-place.md) | fixed |
| [A region that was cut short killed the command, and left other guests unmarked](cut-region-kills-mark.md) | fixed |
| [The daemon's user cannot provision once root has](daemons-user-cannot-provision-after-root.md) | fixed |
| [One damaged launch record cost every VM its region](damaged-record-blanks-every-vm.md) | fixed |
| [A launch that never ran kept its VM's name, so `mark NAME` marked nobody](dead-launch-keeps-its-name.md) | fixed |
| [No command said that an `nvdimm` VM had lost its watcher](dead-watcher-is-no-hazard.md) | fixed |
| [The agent crashed its guest's kernel by mapping /dev/dax a moment too early](early-mapping-crashes-the-guests-kernel.md) | fixed |
| [`parted -l` hangs in a real-time guest that has been restored](flush-hangs-in-a-restored-real-time-guest.md) | fixed |
| [Freezing a real-time guest's file systems stops its agent](freeze-stops-a-real-time-agent.md) | fixed |
| [Full shared memory crashed the QEMU of a restored real-time guest](full-shared-memory-kills-qemu.md) | fixed |
| [A guest's kernel gave up its TSC after a move or a short pause](guests-kernel-gives-up-its-tsc-at-a-move.md) | fixed |
| [The guest's sleep hook leaves readers their bound if region, agent and daemon are all gone](guests-sleep-hook-misses-a-deleted-region.md) | fixed |
| [The libvirt hook takes time in the square of a definition's length](hook-takes-minutes-on-a-long-definition.md) | fixed |
| [The hook vouches for a VM whose `invtsc` was edited away](hook-vouches-for-a-vm-that-lost-invtsc.md) | fixed |
| [A Proxmox VM that was set up while it ran could not be migrated](hookscript-refuses-a-vm-that-was-set-up-while-it-ran.md) | fixed |
| [The host's udev rule and sleep hook missed a libvirt VM whose region had been renamed](hosts-hooks-miss-a-renamed-region.md) | fixed |
| [A hung mount hung the hook and `provision --remove`](hung-mount-hangs-the-hook.md) | fixed |
| [A `detach --xml` that is killed leaves a file with a hard link torn](killed-detach-tears-a-linked-file.md) | fixed |
| [A VM with a large `<pcihole64>` cannot start after `attach`](large-pci-hole-leaves-no-room.md) | fixed |
| [`mark --all` and the sleep hook missed a VM whose region was deleted](mark-all-misses-a-deleted-region.md) | fixed |
| [`cotime mark` misread the folder in the daemon's settings](mark-misreads-the-daemons-settings.md) | fixed |
| [`mark --all` missed a process's region that was renamed](mark-misses-a-moved-region.md) | fixed |
| [`cotime mark` exited 0 and marked nobody if the regions had been moved](mark-misses-moved-regions.md) | fixed |
| [`mark` exited 0 without reaching a guest whose region was lost](mark-misses-what-it-cannot-see.md) | fixed |
| [On an overlay, `mark` voided the region in use](mark-voids-the-region-in-use.md) | fixed |
| [Many calls of `mark NAME` at once ran out of time](marks-of-a-crowd-run-out-of-time.md) | fixed |
| [Where /dev/shm has no access control lists, no VM gets its region](no-alias-without-access-lists.md) | fixed |
| [`attach` gives an NVDIMM to a VM whose own arguments turn ACPI off](nvdimm-is-attached-without-acpi.md) | fixed |
| [The NUMA cell of 0.4.0 stays if the VM was resized](old-cell-outlives-a-resize.md) | fixed |
| [A VM's own `-cpu` takes away `invtsc` and the fixed frequency, and `attach` exits 0](own-cpu-argument-undoes-attach.md) | fixed |
| [A VM's own `-cpu` overrode its launch, and the host still vouched](own-cpu-undoes-a-launch.md) | fixed |
| [`attach` refuses a `<pcihole64>` of 0, and takes one of nearly 3 TiB that leaves no room](pci-hole-is-misjudged.md) | fixed |
| [`cotime provision` handed out the region of a launch that no QEMU had used](provision-hands-out-a-launchs-region.md) | fixed |
| [An NVDIMM that was provisioned for another user's QEMU could never be restored](provisioned-nvdimm-of-another-user-cannot-load.md) | fixed |
| [`cotime qualify` in a guest passed though the daemon crashed during the watch](qualify-in-a-guest-misses-a-crash.md) | fixed |
| [A VM that is migrated or saved during the pause of `qualify` stays paused](qualify-leaves-a-moved-vm-paused.md) | fixed |
| [`cotime qualify --vm` can leave its VM paused](qualify-leaves-the-vm-paused.md) | fixed |
| [`qualify` passes a pause that never happened](qualify-passes-a-pause-that-never-was.md) | fixed |
| [`qualify` passes a guest whose daemon or agent was dead for most of the watch](qualify-passes-lost-programs.md) | fixed |
| [`qualify` passes a guest that it hardly saw](qualify-passes-what-it-did-not-see.md) | fixed |
| [Without the list of CPUs in sysfs, `qualify` compares none and says that all is well](qualify-sees-one-cpu-without-sysfs.md) | fixed |
| [`cotime qualify` compares only the CPUs that its shell may use](qualify-skips-isolated-cores.md) | fixed |
| [A real-time guest that has been suspended hangs at its reboot](real-time-guest-hangs-after-a-suspend.md) | fixed |
| [`provision --remove` deletes a region that is in use](remove-deletes-a-region-in-use.md) | closed with the code for older releases |
| [`mount-region` removes a device that is plugged in during its rescan](rescan-removes-a-plugged-device.md) | fixed |
| [A VM that started with a blank device gets no clock from a restore](restore-after-a-blank-start-has-no-clock.md) | fixed |
| [A VM that is saved while it boots has no clock until its next boot](restore-during-boot-leaves-no-clock.md) | fixed |
| [A real-time guest that is saved while it mounts its region gets no clock](restore-during-the-mount-hangs.md) | fixed |
| [VMs that are restored at once resume with no region](restores-at-once-are-not-refused.md) | fixed |
| [The room for the pmem device costs a small guest 64 MiB, and the manual said that it costs nothing](room-costs-a-small-guest-memory.md) | fixed in the manual. The cost stays |
| [`attach` does not say that a saved VM will resume with no clock](saved-vm-is-called-attached.md) | fixed |
| [A second `attach` ignores `--tsc-hz`](second-attach-ignores-tsc-hz.md) | fixed |
| [The guest's shutdown hook cuts the power while a user's disk is being flushed](shutdown-hook-cuts-off-a-slow-disk.md) | fixed |
| [`cotime vms` names no risk when another device is given the slot of cotime's](taken-slot-is-no-hazard.md) | fixed |
| [Two VMs with like names and UUIDs got one region](two-vms-get-one-region.md) | fixed |
| [A typo in a drop-in stops the sleep hook, so readings after a suspend are SYNCED and wrong](typo-stops-sleep-hook.md) | fixed |
| [An attached VM does not start on a host that confines no VM by default](unconfined-vm-is-not-let-in.md) | fixed |
| [Stopping QEMU's unit left its VM on the host as a broken guest](units-stop-kills-the-watcher.md) | fixed |
| [A running VM whose ivshmem devices are unplugged loses its region to another VM's start](unplugged-vm-passes-for-abandoned.md) | fixed |
| [A VM whose devices are unplugged passes for one with no region](unplugged-vm-passes-for-one-with-no-region.md) | fixed |
| [A hung agent that woke after the sleep hook gave readers a bound again](woken-agent-gives-a-bound-before-a-suspend.md) | fixed |

## Permissions and other users

| bug | state |
|---|---|
| [An application with the agent's user id could write to the region that it was lent](lent-region-can-be-reopened.md) | **proved limit** |
| [The folder's owner could swap it for a link while root worked in it](folder-swapped-for-a-link.md) | fixed |
| [A guest chose which clock root's `mark` read](guest-picks-the-clock-that-mark-reads.md) | fixed |
| [One user's connections kept others from opening and following the clock](knocking-user-starves-the-lender.md) | fixed |
| [`cotime events` printed a log's control characters](log-text-drives-the-terminal.md) | fixed |
| [Any user's mappings could hold up `mark` and the sleep hook](many-mappings-hold-up-mark.md) | fixed |
| [`mark` took any file that had a region's name for that region](mark-trusts-a-name-in-proc.md) | fixed |
| [One user could starve other users' commands](one-user-starves-the-others-commands.md) | fixed |
| [The packaged agent, which is root, can write all of /run](packaged-agent-writes-all-of-run.md) | fixed |
| [The daemon's user can hang root's `cotime events` with a pipe](pipe-for-a-log-hangs-events.md) | fixed |
| [A reader's lock kept the daemon out, or let a second agent in](readers-lock-decides-the-owner.md) | fixed |
| [Root's agent and daemon follow a lesser user's links in the state folder](root-follows-links-in-a-state-folder.md) | fixed |
| [Root wrote into any file through a link in the folder of regions](root-follows-links-in-the-folder.md) | fixed |
| [A folder or file that root made first kept the daemon from starting](root-makes-files-the-daemon-cannot-use.md) | fixed |
| [Root still waited for lesser users, or followed their names](root-trusted-lesser-users.md) | fixed |
| [The umask decided who could read or replace the clock](umask-decides-who-may-read.md) | fixed |
| [A plain user that asked the control socket in a loop crowded root out of it](user-crowds-root-off-the-control-socket.md) | fixed |
| [A user's entry in /dev/shm stopped a VM, or became its region](users-entry-at-an-alias.md) | fixed |
| [Any user's lock could hold up a launch or `provision`](users-lock-holds-up-a-launch.md) | fixed |

## Packages, units and upgrades

| bug | state |
|---|---|
| [The way back from 0.8.0 to 0.7.0 can stop the time, and says nothing](way-back-to-0-7-0-stops-the-time.md) | **open** |
| [An upgrade from 0.5.0 finishes unasked, or not when asked](any-stop-finishes-the-upgrade.md) | fixed |
| [On bare metal, a drop-in that ends in `.conf` did not start the agent](conf-drop-in-does-not-start-the-agent.md) | fixed |
| [A state disk that begins to fail during a unit's start, or after a refused one, blocked the next](disk-that-fails-during-a-start-blocks-the-next.md) | fixed |
| [After going back to 0.4.0, `detach` leaves arguments behind and shrinks `<maxMemory>`](earlier-release-detaches-by-half.md) | fixed |
| [systemd starts neither program while its state disk gives errors, or is missing](failed-disk-blocks-a-start-under-systemd.md) | fixed |
| [systemd started neither program while a moved state folder gave errors](failed-disk-under-a-moved-folder-blocks-a-start.md) | fixed |
| [A frozen disk makes the restart of a hung daemon, and `systemctl restart`, take 9 s](frozen-disk-delays-a-stop.md) | fixed |
| [systemd cannot restart a program that crashes while its state disk is frozen](frozen-disk-hides-a-crash-from-systemd.md) | fixed |
| [A program that names the library's full path misses the kept release](full-path-misses-the-kept-release.md) | closed with the code for older releases |
| [The herald reported a healthy stop as a hang](herald-reports-a-healthy-stop.md) | fixed |
| [A host's shutdown stops the daemon before its guests](host-shutdown-stops-the-daemon-first.md) | fixed |
| [systemd cannot start a program while its state folder's server does not answer](hung-mount-blocks-a-start-under-systemd.md) | fixed |
| [An upgrade that a power cut interrupted keeps a mixed release](interrupted-upgrade-keeps-a-mixed-release.md) | closed with the code for older releases |
| [After the packages are removed, their hook refuses to restore VMs](leftover-hook-refuses-restores.md) | fixed |
| [A state folder that was a link was used beneath a mount that had yet to come](linked-folder-is-used-beneath-a-mount.md) | fixed |
| [A unit that starts on a read-only disk never writes to it again](mended-disk-stays-read-only.md) | fixed |
| [At a boot without the state folder's device, the units start 90 s late](missing-disk-delays-a-boot.md) | fixed |
| [A packaged program could save nothing after a moved state folder was restored](moved-state-folder-cannot-be-restored.md) | fixed |
| [An upgrade of libc restarted daemon and standby together](needrestart-restarts-daemon-and-standby-together.md) | fixed |
| [After its state folder is restored or deleted, the packaged agent can save nothing until it is restarted](packaged-state-folder-cannot-be-restored.md) | fixed |
| [A power cut after the installation loses the AppArmor line](power-cut-loses-the-apparmor-line.md) | fixed |
| [After a purge, AppArmor keeps an attached VM from starting](purge-keeps-attached-vms-from-starting.md) | fixed |
| [After the packages are removed, a real-time guest cannot shut down](removal-takes-the-shutdown-hook.md) | fixed |
| [A failing disk stopped a packaged program, and a restore raced its restart](restart-races-a-restore.md) | fixed |
| [An application that restarts misses the kept release](sandbox-misses-the-kept-release.md) | fixed |
| [After going back to 0.5.0 and forward, the daemon cannot ask ptp4l](second-upgrade-leaves-ptp4l-unasked.md) | fixed |
| [A shutdown stopped daemon and standby under every guest that was not libvirt's](shutdown-stops-the-time-under-other-managers.md) | fixed |
| [The packaged slice took real-time priority from the machine's other services](slice-takes-real-time-from-controllers.md) | fixed |
| [A page that is lost just before the upgrade from 0.4.0 lets the clock start afresh](upgrade-after-a-lost-page-starts-afresh.md) | fixed |
| [In the upgrade from 0.6.0, a small fault of a steered reference goes unseen](upgrade-checks-the-reference-coarsely.md) | closed with the code for older releases |
| [A step of the upgrade dropped a VM's consent and carrier](upgrade-step-drops-options.md) | fixed |
| [On a host with no standby, an upgrade that could not run ended the daemon](upgrade-without-a-standby-ends-the-daemon.md) | fixed |
| [After the upgrade from 0.5.0, the clock begins below the old readers](upgraded-clock-begins-below-old-readers.md) | fixed |
| [After the way back to 0.3.0, the daemon may not start](way-back-lacks-its-settings.md) | fixed |
| [The guide's way back to 0.5.0 lacks two steps](way-back-lacks-two-steps.md) | fixed |

## The simulator and the tests

| bug | state |
|---|---|
| [With 512 guests, the simulator's kills and power cuts land late](simulator-kills-a-crowd-late.md) | **open** |
| [The independent check blames a wait that a pause stopped before its first reading](audit-blames-a-wait-that-a-pause-forestalled.md) | fixed |
| [The independent check wanted a handle on a cut page to count a marker](checker-wants-a-cut-page-to-count-markers.md) | fixed |
| [Both checkers passed a lead of any size in two cases, and a known miss counted as held](checkers-leave-a-lead-uncapped.md) | fixed |
| [The simulator did not compare private epochs, and the audit misnamed a fall](checkers-miss-private-epochs.md) | fixed |
| [Checks were skipped in silence](checks-skipped-in-silence.md) | fixed |
| [CI never ran the check of the programs as their units run them](ci-never-ran-the-release-check.md) | fixed |
| [In an emulated VM, one SYNCED reading in ten million lay before its bracket](emulator-reads-the-tsc-early.md) | fixed |
| [A test's forked child hung under AddressSanitizer](forked-test-hangs-in-the-sanitizer.md) | fixed |
| [The judge excused a herd of under half of the guests, and called a spread held that it had not judged](herd-is-excused-or-not-judged.md) | fixed |
| [The slowest path failed its test when the machine itself stalled](judge-blames-the-agent-for-a-stall.md) | fixed |
| [The simulator took any disorder after a loss with no agent for a known bug](judge-excuses-any-loss-with-no-agent.md) | fixed |
| [The checker took the middle of a catch-up for a step](judge-takes-a-catch-up-for-a-step.md) | fixed |
| [A live report gave its start as 0](live-report-has-no-start.md) | fixed |
| [The simulator let passing I/O errors excuse a lost calibration](passing-errors-excuse-a-lost-record.md) | fixed |
| [Tests of the clock failed when their thread was held up](rig-takes-the-first-offer-for-granted.md) | fixed |
| [The simulator blamed the product for a reader that it had confined](rogues-reboot-strands-a-confined-reader.md) | fixed |
| [The judge took a machine that woke the guests on time for a herd](rounds-bunched-once-after-an-outage.md) | fixed |
| [Under the sanitizers, tests ran their real-time loops on one core](sanitized-tests-shared-one-core.md) | fixed |
| [The simulator blamed a second daemon that had rightly taken a new folder](second-daemon-takes-a-new-folder.md) | fixed |
| [The simulator gives no report if an application exits 126 or 127 in mid-run](simulator-drops-its-report-at-exit-127.md) | fixed |
| [The simulator fell far behind a crowd that reboots, which looked like a herd](simulator-falls-behind-a-crowd-that-reboots.md) | fixed |
| [`cotime sim --json` prints many lines](simulator-prints-json-on-many-lines.md) | fixed |
| [Stolen time turned failed checks into skips, wrong answers among them](stolen-time-excuses-too-much.md) | fixed |
| [In virtual time, SYNCED ended before its promised time](synced-ends-before-its-promise.md) | fixed |
| [A test's application lost its last line](test-application-prints-in-a-handler.md) | fixed |
| [A test failed on a machine that had just booted](test-needs-an-uptime-of-1000-s.md) | fixed |
| [Three tests did not wait for the libvirtd that they had restarted](tests-do-not-wait-for-libvirtd.md) | fixed |
| [A test failed when a thread ended while it listed them](tests-trip-over-a-thread-that-ended.md) | fixed |
| [The simulator said "Every promise held" of guests that never came back](unjudged-wait-passes-for-held.md) | fixed |
| [A cloud's usual stolen time excused a miss of any size](usual-stolen-time-excuses-any-miss.md) | fixed |
| [A test's wait failed on a file that was not there yet](wait-fails-on-a-file-that-is-not-there-yet.md) | fixed |
| [The simulator's judge watches a correction for only 100 ms](judge-stops-watching-an-overshoot.md) | **open** |
