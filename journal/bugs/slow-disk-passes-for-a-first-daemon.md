# A daemon that finds no trace of the last one takes itself for the boot's first

**Found by** a run of the tests on a loaded machine, in which `test_a_user_who_cannot_look_everywhere_fails_once_a_region_is_lost` failed once. **Open.**

**How it shows.** The daemon is killed, the folder of regions is lost while a guest maps its region, and a new daemon starts. `cotime mark --all` then exited 0 for a user who cannot see that guest's process.

**Cause.** The new daemon had marked its record as complete, as only a boot's first may. Its only sign of the last daemon is that one's copy of `timescale` on the disk, which is written in the background. We infer that it had not been written 0.6 s after that daemon's start. By reading, a disk that takes over 1 s to give the copy has the same effect.

**What is left to try.** A read that times out could leave the record incomplete. A copy that was never written leaves no sign at all, unless the daemon waits for its disk before it serves. Nothing was built.

**Test.** None shows it. The test that found it now waits for the copy, since it is about a loss that has left a sign.
