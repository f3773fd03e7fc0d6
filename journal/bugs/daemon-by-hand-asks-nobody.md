# A daemon that was started by hand did not see a lost grandmaster

**Found by** a review of the known limits.

**How it showed.** phc2sys goes on copying a network card that has lost its grandmaster, and tells the kernel that all is well. With `time_source` left at `auto`, a daemon outside its systemd unit then said `synchronized`, and its source was `unknown`.

**Cause.** Only ptp4l knows of the loss, and such a daemon asked nobody. That kept trials and tests away from the machine's own ptp4l.

**Fix.** `auto` asks ptp4l wherever its socket is there. `cotime qualify` and the simulator pass `off`. Some forty places in the tests start a daemon, so CTest and rig.py set `COTIME_TIME_SOURCE=off` for them all.
Outside its unit the daemon sends to chronyd's port only if `/run/chrony` exists, so a machine with neither program gets no message.
It also leaves alone a ptp4l that it may not ask. At first it called that `unreachable`, and so a plain user's daemon called a sound clock unsynchronized.

**Test.** `test_a_daemon_that_is_started_by_hand_sees_that_the_grandmaster_is_lost` in tests/utc/test_ptp4l.py.
