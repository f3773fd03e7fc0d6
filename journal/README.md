# Journal

The journal says why cotime is as it is. A file describes the product as it was then. The [manual](../docs/README.md) describes it as it is.

| to find | read |
|---|---|
| why a part has its design | the [decisions](#decisions) in this folder. Each has the problem, how we knew of it, the options with their numbers, and our wrong guesses |
| who checked a claim, and what they found | the [reviews and checks](#reviews-and-checks) |
| what a release measured, with its worse runs | the [figures](#figures) |
| whether a bug is fixed, open or a proved limit | [the index of bugs](bugs/README.md) |
| the code of the options that lost | [experiments/](../experiments/README.md) |

To see why cotime has its shape, read [the estimator](estimator.md), [the ceiling](ceiling.md), [responders](responders.md) and [streams](streams.md).
Then read [spot checks](spot-checks.md), [the standby](standby.md) and [the stated rate](stated-rate.md), which came with 0.8.0.

Three things help in reading it:

- **Some commits are gone.** The commits between 9da0c2ea (release 0.7.0) and aa4235be were folded into one, which is aa4235be. So their hashes, which many files name, no longer resolve. Nearly all earlier ones do.
- **Older files use older words.** The source has since taken [the field's own words](names.md) for some things, and some files and tests that are named here have moved or gone.
- **The authors and the reviewers were models.** A "tester" or a "second reader" is a model that did not write the code in question.

## Decisions

A decision that no longer describes the product opens with a notice that links to what replaced it, and is marked below. One that is *not kept* was tried, and is not in the product.

### Proving the time

- [The order of the exchange, and hurried messages](exchange.md) (*superseded in part*)
- [Streamed legs](streams.md)
- [Spot checks: seven rounds of eight do almost nothing](spot-checks.md)
- [A ring with no cursor](ring.md)
- [Polling or windows; ring, lane or both](modes-and-paths.md) (*superseded in part*)
- [Choosing the estimator](estimator.md) (*superseded in part*)
- [Learning asymmetry](asymmetry.md) (*superseded in part*)
- [From 150 ns to under 100](precision.md) (*superseded in part*)
- [A shared oscillator](shared-oscillator.md)
- [After an assumption has failed](failed-assumptions.md)

### Entering SYNCED, and staying there

- [A policy that fits on a page](policy.md) (*superseded in part*)
- [Entering SYNCED with no fixed wait](entering.md)
- [Entering SYNCED in time](entering-in-time.md): the 3 s come before the wish that SYNCED last, and what that costs in dropouts
- [No unbroken run of rounds](gaps.md) (*superseded in part*)
- [One round, written once](state-machines.md)
- [Longer rounds, and an idle host that looked busy](longer-rounds.md) (*not kept*)

### The standby, moves and cells

- [The standby](standby.md)
- [The standby's unit, and the order of an upgrade](standby-packaged.md)
- [The standby in the simulator](standby-simulated.md)
- [Telling who serves](seeing-the-standby.md)
- [The host states the rate](stated-rate.md)
- [The stated rate of a VM, and ten moves](stated-rate-of-a-vm.md)
- [The host's consent](host-consent.md)
- [A cell of three hosts](cell.md)

### The clock that applications read

- [A clock page whose readers leave a record](ceiling.md) (*superseded in part*)
- [The upgrade to the ceiling](ceiling-upgrade.md) (*superseded*)
- [The agent leaves its last model in the region](bequest.md)
- [Only consent lowers a mark](consent.md) (*superseded in part*)
- [A page and its region belong together](page-and-region.md) (*superseded*)
- [One rule for lost files](lost-files.md)
- [Who still has a region](who-has-a-region.md): the daemon's lease, and the search of processes
- [Cut regions, and the last races](last-races.md) (*superseded*)
- [What no reader can know about its counter](unseen-counters.md) (*superseded in part*)
- [The cost of a read](read-cost.md) (*superseded in part*)
- [Publishing the clock without going backwards or waiting](clock-page.md) (*superseded*)
- [Order across a jump, with readers that write nothing](order-without-marks.md) (*superseded*)

### Meeting on a full host

- [A daemon that sleeps, and guests that book](sleeping-daemon.md) (*superseded in part*)
- [Responders that glance](responders.md) (*superseded in part*)
- [Fixed windows against glances, and the guests' budget](windows.md)
- [The tails that glancing left](tails.md)
- [Getting out of each other's way](sharing-cores.md) (*superseded*)
- [Responders that take real-time turns](real-time-responders.md) (*superseded in part*)
- [Responders that call each other, and the daemon's head start](calls.md)
- [Responders that linger, and what a crowd's round costs](lingering.md)
- [A meeting by manners, which lost](meeting.md) (*not kept*)
- [A responder on a free core, which was not kept](free-core.md) (*not kept*)
- [What holds a controller up](hold-ups.md)
- [The agent works in the cycles' slack](slack.md)
- [An agent beside a controller that never yields](real-time-agent.md) (*superseded in part*)
- [The rescuer goes by rounds that were served](rescue-deadline.md)

### Crowds

- [Crowds that boot, and guests that have only just entered](crowds.md) (*superseded in part*)
- [A crowd's boot, stage by stage](crowds-boot.md)
- [What a boot would gain without its locks](boot-without-locks.md) (*not kept*)
- [A crowd that reboots](crowd-that-reboots.md)
- [A lighter agent, and admission without a tick](light-agent.md)
- [What wakes an idle agent](idle-agent.md)
- [What an agent's start costs](agent-start.md) (*superseded in part*)
- [Why early guests dropped out of a dense boot, and what a great crowd costs](dense-boot.md)

### Firing on time

- [Waiting for a deadline](actuator-wait.md) (*superseded in part*)
- [A wait that sleeps in every cycle](sleeping-wait.md)
- [Waits that share a core](crowded-waits.md)
- [The cycle, and its claim](cycle.md)
- [Putting unchanged programs on one schedule](unchanged-programs.md) (*superseded in part*)
- [The bridge pairs the two clocks around each batch](bridge.md)
- [Python at plant rates](python.md)
- [One clock for a run](one-clock-for-a-run.md)
- [Loops that follow another clock](steered-loops.md)
- [Finding the deadline behind a relative sleep](relative-sleeps.md)
- [Which sleep is the tick, and a test of drawn programs](which-sleep-is-the-tick.md)
- [A replaced call keeps its contract](replaced-calls.md)

### UTC, and other clocks

- [Watching the reference, and naming its timescale](reference-watch.md)
- [UTC and TAI within a microsecond](translation.md) (*superseded in part*)
- [A cycle on UTC or TAI keeps to the host's line](cycle-on-utc.md)
- [Asking the time daemon what it follows](time-source.md)
- [The grandmaster's quality](grandmaster-quality.md)
- [Judging the source from the system clock outwards](source-chain.md)
- [A system clock that is back within 3 s](chrony.md) (*superseded in part*)

### Virtual machines

- [How an agent finds its regions in a VM, and how that was tested](vm-devices.md) (*superseded in part*)
- [virtio-pmem as the carrier](pmem-carrier.md)
- [Room for the pmem device](pmem-room.md)
- [An NVDIMM as the carrier](nvdimm-carrier.md)
- [Launches without libvirt](launch-without-libvirt.md)
- [The static tarball](static-tarball.md)
- [Debian 13 and containers](debian-13-and-containers.md)
- [Few accesses to the regions, and none that locks](device-accesses.md)
- [The region on a PREEMPT_RT kernel](real-time-kernels.md) (*superseded in part*)
- [A region for each launch](launches.md)
- [Who may say that a counter is sound](vouching.md)
- [TSCs that move while a VM runs](moving-tscs.md)
- [A fitness check for hardware that we have not seen](qualify.md)
- [The speed of the commands for libvirt](libvirt-commands.md)

### Calibration

- [When a calibration is acknowledged](calibration-two-copies.md) (*superseded in part*)
- [One order for calibration records](calibration-order.md) (*superseded in part*)
- [How the calibration store uses SQLite](calibration-on-sqlite.md) (*superseded in part*)

### Running a plant

- [Monitoring that cannot flatter](monitoring.md) (*superseded in part*)
- [The doctor's true cause, and one verdict](one-verdict.md)
- [Many hosts in one terminal](top.md)
- [The event log and the capture](event-log.md) (*superseded in part*)
- [One module for events, and an answer to "was the time right?"](audit.md)
- [Drop-ins, and refusals that name their line](settings.md)
- [Units that restart inside the ride-through](systemd-units.md)
- [Talking to systemd without its library](systemd-notify.md)
- [Keeping one resource's trouble to itself](containing-faults.md) (*superseded in part*)
- [No news is not good news](no-news.md)
- [One place decides a dropout's cause](dropout-causes.md)
- [Locked memory](locked-memory.md)
- [Upgrades from 0.7.0 only](upgrades-from-0.7.0.md)

### The simulator, the tests and the source

- [The checker: judge every reading where it is taken](checker.md)
- [The live simulator: load, cores and what went wrong](live-simulator.md)
- [Virtual time: each guest alone, from start to end](virtual-time.md) (*superseded in part*)
- [Simulating a full host](simulating-a-full-host.md) (*superseded in part*)
- [A plant's load, in the benchmark and the simulator](plant-load.md)
- [Judging readings across lost files](judging-lost-files.md)
- [A known bug fails the run](known-misses.md) (*superseded in part*)
- [Counting lost cycles](lost-cycles-benchmark.md)
- [Measuring chrony and ptp4l beside cotime](peers.md)
- [Tests that get one try](ci.md)
- [An emulated VM that never answered](silent-vm.md)
- [A test run that fits on two cores](build-time.md) (*superseded in part*)
- [Folders that show the parts](layout.md)
- [The field's words in the source](names.md)
- [Making the product smaller](size.md)
- [Making the library smaller](size-of-the-library.md)

## Reviews and checks

Most of these are in [reviews/](reviews). Each holds the product of its day against a claim.

### Running the product against its promises

- [The independent check](reviews/independent-check.md)
- [An independent check of the standby](reviews/standby-check.md)
- [The independent check of release 0.8.0](reviews/independent-check-of-0.8.0.md)
- [What became of 0.8.0's chance failures and loosened checks](reviews/checks-after-0.8.0.md)
- [Twenty separate machines](reviews/fleet.md)
- [Soaking the live tests](reviews/soak.md)
- [A second look at the ceiling: a soak, and its changed tests](reviews/ceiling-second-look.md)
- [The check before release 0.6.0](reviews/release-check.md)
- [Leads on programs and time sources](reviews/leads-on-programs-and-sources.md)
- [The leads from testing the roll-out](reviews/leads-of-the-roll-out.md)
- [A host and its guest, upgraded through dpkg](reviews/upgrade-through-dpkg.md)
- [A cell on separate machines](cell-on-separate-machines.md)

### Searching every schedule

- [Checking the ceiling with Spin](reviews/ceiling-model.md)
- [Does a stop at any instruction do harm?](reviews/standby-proof.md)

### Second readings

- [A second reading of the proofs and attempts](reviews/proofs-second-reading.md)
- [A second reading of the tests that changed](reviews/second-reading.md)
- [Do the tests of lost data catch the bugs that they were written for?](reviews/tests-of-lost-data.md)
- [The design review](reviews/design-review.md)
- [Where the manual promises less than the customer asked for](reviews/weaker-promises.md)
- [Where the manual disagreed with itself](reviews/where-the-manual-disagreed.md)
- [Can a newcomer read the promises?](reviews/reading-the-promises.md)

## Figures

[Performance](../docs/performance.md) has today's figures. These are the rounds of measurements behind them, with the newest first.

- [The figures of 0.8.0](figures-of-0.8.0.md)
- [Where the time goes](where-the-time-goes.md)
- [The manual's figures, before 0.8.0 was released](reviews/earlier-figures.md)
- [The cheap round, measured beside 0.7.0](reviews/cheap-round-figures.md)
- [What the fixes after 0.6.0 cost](reviews/cost-of-the-fixes-after-0.6.0.md)
- [The goals, measured beside 0.5.0](reviews/goal-figures.md)
- [What the fixes since 0.4.0 cost](reviews/cost-of-the-fixes.md)
- [The figures of release 0.4.0](reviews/release-figures.md)
- [Against the baseline](reviews/against-baseline.md)
- [The baseline](reviews/baseline.md)
