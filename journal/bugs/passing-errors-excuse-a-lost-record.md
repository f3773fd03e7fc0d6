# The simulator let passing I/O errors excuse a lost calibration

**Found by** a review of the checks.

**Cause.** The judge excused the loss of an acknowledged record if each disk had been damaged, or had failed, at any time since the save. Two errors that came and went destroy nothing.

**Fix.** One of the two must also have been damaged, or have been failing within 3 s of the look. An earlier error on the other side still counts, since it may have kept the second copy from being made.

**Test.** `Calibration.ErrorsThatHavePassedExcuseNoLoss`.
