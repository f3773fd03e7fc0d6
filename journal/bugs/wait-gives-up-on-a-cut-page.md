# `cotime wait` gave up on a page that the agent was about to replace

**Found by** the tester of unchanged programs and the library.

**How it showed.** It exited 2 at once on a page that was cut while the agent was down.

**Cause.** It took `-EINVAL` for a wrong path.

**Fix.** It waits if an agent's lock file lies beside the path, and names the cause at its timeout. `cotime run` shares that. Any other file is still refused at once.

**Test.** `test_it_waits_for_the_agent_to_replace_a_page_that_is_cut`, in tests/library/run/test_wait.py.
