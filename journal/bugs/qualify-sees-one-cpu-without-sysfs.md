# Without the list of CPUs in sysfs, `qualify` compares none and says that all is well

Found by the tester of the operator's tools, in the change that made `qualify` compare isolated CPUs.

## How it showed

With /sys/bus hidden, as in a chroot or a container, the check `cpus` said "ok: there is only one, so there is nothing to compare" on a machine with 32. Version 0.4.0 compared the three that its shell might use. The grade "ok" is also what the pass takes for "every CPU was compared".

## Cause

`online_cpus` (src/common/platform/cpu_history.cpp) returns an empty list if it cannot read /sys/bus/cpu/devices, and `measure_cpus` takes that for a machine with one CPU.

## Fix

With no list, the inherited cores are compared, and the check gives a warning. That also keeps the pass from being recorded.

The test is `test_cpus_that_cannot_be_listed_are_not_taken_for_one`, in tests/tools/qualify/test_verdicts.py.
