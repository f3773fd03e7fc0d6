# A daemon that is started by hand does not see a lost grandmaster

**Found by** a review of the known limits.

**How it shows.** phc2sys goes on copying a network card that has lost its grandmaster, and tells the kernel that all is well. With `time_source` left at `auto`, a daemon outside its systemd unit then says `synchronized`, and its source is `unknown`.

**Cause.** Only ptp4l knows of the loss, and such a daemon asks nobody.

**What is fixed.** A daemon that does ask now [ends `synchronized`](time-daemons-state-is-misread.md) when ptp4l is `lost` or `unreachable`. That covers the packaged one, and any with `--time-source ptp4l`.

**Why the rest is open.** The change is one line in `SourceAddresses::of`. But every simulation, trial and test starts a daemon, and each would then write to the real ptp4l and chronyd of whatever machine it runs on. They must all pass `--time-source off` first, and that was not done.

**Test.** `test_a_daemon_that_is_started_by_hand_sees_that_the_grandmaster_is_lost` in tests/utc/test_ptp4l.py, expected to fail.
