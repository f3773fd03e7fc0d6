# A sound reference lost its timescale to another clock's slew, or to old steps

**Found by** the tester of the core.

**How it showed.** 12 s into a fast slew of the system clock, a PTP device was called set, and every guest got a new epoch. So did guests on `tai`, after two steps of 0.6 s and the loss of one `timescale` file.

**Cause.** The witness was `CLOCK_BOOTTIME`, which we took to be steered by 500 ppm at most. With the tick it is a tenth. And the disk's record was written only when the id changed.

**Fix.** For a device, the steering is taken out of the witness. At first that changed the meaning of the stored record, so an upgrade began a new epoch, as a second tester found. The record is now as it was, with the steering beside it. The disk's copy is renewed after each 250 ms of movement, and every ten minutes.

**Test.** tests/daemon/utc/test_steered_references.py.
