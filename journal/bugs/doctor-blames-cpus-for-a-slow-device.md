# The doctor blamed the CPUs for a PTP device that is slow to read

**Found by** the tester of the core.

**How it showed.** With a device that takes 2.5 µs, no guest was SYNCED. The doctor called the reference sound, and advised moving CPUs or declaring floors.

**Cause.** Nothing reported the time of a read.

**Fix.** The daemon measures it at its start and tells the guests. Over 2 µs, which alone rules out SYNCED, the link `reference` is broken.

**Test.** `test_the_doctor_blames_a_device_that_is_too_slow_to_read` in tests/daemon/utc/test_steered_references.py.
