# Without the list of CPUs in sysfs, `qualify` compares none and says that all is well

Found by the tester of the operator's tools, in the change that made `qualify` compare isolated CPUs.

## How it showed

With /sys/bus hidden, as in a chroot or a container, the check `cpus` said "ok: there is only one, so there is nothing to compare" on a machine with 32. Version 0.4.0 compared the three that its shell might use. The grade "ok" is also what the pass takes for "every CPU was compared".

## Cause

`online_cpus` (src/platform/cpu_history.cpp) returns an empty list if it cannot read /sys/bus/cpu/devices, and `measure_cpus` takes that for a machine with one CPU.

## Open

The suggested fix, which is untried: always add the inherited cores, and give a warning if the list could not be read.

The test is marked `qualify-sees-one-cpu-without-sysfs` in tests/qualify/test_verdict_bugs.py.
