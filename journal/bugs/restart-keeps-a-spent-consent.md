# A restart of the agent keeps a consent that is spent

**Found by** the tester of the fixes to consent, on the real programs.

**How it showed.** The promise is that a clock never steps back without consent. With the daemon down, `cotime new-epoch NAME` set a clock back, and the agent was restarted as soon as the command had ended. Later in that outage the counter leapt by 100 s. When the daemon returned, the clock stepped back by as much.
With the restart 1 s later, it did not.

**Cause.** [The earlier fix](spent-consent-is-used-again.md) clears the word in the region at the main thread's next turn, up to 50 ms after its use. Only that agent's memory says that it was used, so a successor takes it for a new consent.

**Open.** No fix has been tried. The consent could name the epoch in which it was given. Or the command could clear the word once it sees the new epoch.

**Test.** `test_the_hosts_consent_is_spent_though_the_agent_restarts_at_once`, in tests/clock/test_faults_together.py, is expected to fail.
