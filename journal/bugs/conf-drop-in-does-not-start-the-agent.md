# On bare metal, a drop-in that ends in `.conf` did not start the agent

**Found by** the tester of the packages and launches.

**How it showed.** `systemctl restart cotime-guest` exited 0, and the unit stayed inactive.

**Cause.** The unit's condition knew only `*.toml`. The agent also reads `*.conf`, and either in any case.

**Fix.** The condition has the same endings. A folder that is merely not empty lost, since an editor's backup would start an agent with no settings.

**Cost.** None.

**Test.** `test_outside_a_vm_the_agents_unit_starts_with_any_drop_in_that_the_agent_reads` in tests/packaging/test_units.py.
