# The packaged slice took real-time priority from the machine's other services

**Found by** a tester of hosts, on 0.7.0.

**How it showed.** On a kernel with `CONFIG_RT_GROUP_SCHED`, a controller's unit that could take `SCHED_FIFO` failed to start once cotime's had started. cotime was refused too. Only its log said so, and that blamed `RLIMIT_RTPRIO`.

**Cause.** The slice's `CPUWeight` made systemd turn on the cgroup `cpu` controller. Every service is then in a scheduling group, and with cgroup v2 no group can be given a real-time budget.

**Fix.** A generator [gives the weight only where the kernel lacks that option](../systemd-units.md#a-weight-only-where-it-harms-nobody).
A refused priority is the shortfall `priority_limit` or `priority_cgroup`, by whether the program's own limits allow it. `cotime qualify` now shows shortfalls, as the doctor does.

**Where else we looked.** No other unit of cotime's has a setting that needs the `cpu` controller, and the test checks that.

**Tests.** `test_no_unit_turns_on_the_cpu_controller_unless_the_kernel_is_known_to_allow_it` in tests/packaging/test_priorities.py, and tests/agent/test_refused_priority.py.
