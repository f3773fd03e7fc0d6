# `cotime qualify` compares only the CPUs that its shell may use

**Found by** the tester of virtual machines.

**How it showed.** Started on 2 of 5 cores, it compared 2 and gave a pass. On a real-time host the others are the ones where the vCPUs run.

**Cause.** It took the list of CPUs from its inherited affinity.

**Fix.** It compares every CPU that is online. One that a cpuset forbids, or that is too busy, gives a warning and keeps the pass from being recorded. Its threads are ordinary ones, and are fetched back from a CPU that a real-time task fills.

**Test.** `test_cpus_that_the_shell_may_not_use_are_compared_too`, in tests/tools/qualify/test_qualify.py, and `ACpuThatWasNotComparedKeepsThePassAway`.
