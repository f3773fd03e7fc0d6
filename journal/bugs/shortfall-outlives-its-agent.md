# After going back to 0.3.0, the host showed the last agent's shortfalls until a reboot

**Found by** the tester of the operator's tools, on the programs of 0.4.0.

**How it showed.** The disk had room again, and the doctor still said that the log could not be written.

**Cause.** An agent carries on the words of the report that it does not know.

**Fix.** An agent that stops writes a last report with no shortfalls, and one that starts clears the spare words. An agent that is killed with a shortfall and then replaced by 0.3.0 still leaves it, since that release cannot be changed.

**Test.** `test_a_stopped_agent_leaves_no_shortfall_behind`.
