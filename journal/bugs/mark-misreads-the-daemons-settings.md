# `cotime mark` misread the folder in the daemon's settings

**Found by** the tester of the fixes to the clock and the operator's tools. It came with [an earlier fix](mark-misses-moved-regions.md), and was in no release.

**How it showed.** The settings named the default folder, and that had been deleted. `cotime mark press` reached the deleted region, but exited 2 and said that the regions were elsewhere. So it did for `regions = "dev/shm/cotime"`.
And it exited 0 though the regions had been moved, if the value was a string on two lines and the file had another key.

**Cause.** The two folders were compared as files, from the command's own working folder. The command knows one key, so any other made it read the file line by line.

**Fix.** The path counts from the root, as it does for the packaged daemon, and an equal name is enough. A file's known keys are taken before its unknown ones are refused, which helps the hooks too.

**Test.** tests/daemon/test_moved_regions.py.
