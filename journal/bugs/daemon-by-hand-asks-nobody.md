# A daemon that was started by hand did not see a lost grandmaster

**Found by** a review of the known limits.

**How it showed.** phc2sys goes on copying a network card that has lost its grandmaster, and tells the kernel that all is well. With `time_source` left at `auto`, a daemon outside its systemd unit then said `synchronized`, and its source was `unknown`.

**Cause.** Only ptp4l knows of the loss, and such a daemon asked nobody. That kept trials and tests away from the machine's own ptp4l.

**Fix.** `auto` asks ptp4l wherever its socket is there. `cotime qualify` and the simulator pass `off`. Some forty places in the tests start a daemon, so CTest and rig.py set `COTIME_TIME_SOURCE=off` for them all.
Outside its unit the daemon sends to chronyd's port only if `/run/chrony` exists, so a machine with neither program gets no message.
A ptp4l that it may not ask is `unreachable`, so a plain user's daemon calls a sound clock unsynchronized. 0.7.0 left such a ptp4l alone for that reason, but then the doctor said `ok` of a host whose grandmaster might be gone.
The false warning is the lesser harm, and linuxptp 4's read-only socket avoids it.

**Test.** `test_a_daemon_that_is_started_by_hand_sees_that_the_grandmaster_is_lost` in tests/daemon/utc/test_ptp4l.py.
