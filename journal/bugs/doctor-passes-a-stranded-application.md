# The doctor passes an application that is left on an earlier page

**Found by** the tester of the operator's tools.

**How it showed.** An application was forgotten when an upgrade was finished, and had no bound. The doctor said `application ok`, and offered `new-epoch --force`.

**Cause.** The agent's report says whether an old page may be in use, but only the audit read that.

**Fix.** The doctor warns on both sides, and says to restart the applications. It says "may", since the agent cannot always learn that the last one has gone, as on an overlay.

**Test.** `test_a_program_that_stays_on_a_lost_page_gets_a_warning`, in tests/tools/cli/test_doctor_hidden.py.
