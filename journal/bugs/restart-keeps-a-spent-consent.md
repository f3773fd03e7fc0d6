# A restart of the agent keeps a consent that is spent

**Found by** the tester of the fixes to consent, on the real programs.

**How it showed.** The promise is that a clock never steps back without consent. With the daemon down, `cotime new-epoch NAME` set a clock back, and the agent was restarted as soon as the command had ended. Later in that outage the counter leapt by 100 s. When the daemon returned, the clock stepped back by as much.
With the restart 1 s later, it did not.

**Cause.** [The earlier fix](spent-consent-is-used-again.md) clears the word in the region at the main thread's next turn, up to 50 ms after its use. Only that agent's memory says that it was used, so a successor takes it for a new consent.

**Fix.** By the [one rule for consent](../consent.md#how-long-a-consent-stands): the agent notes that it has taken the word, and which consent the page named then. The publication that sets the clock back names another, so it spends the consent in the same store. A successor only clears the word.
The command waits until the word is cleared. For an agent of 0.4.0, it clears the word itself once the epoch has changed.

**Tests.** `test_the_hosts_consent_is_spent_though_the_agent_restarts_at_once`, in tests/clock/page/test_faults_together.py, and `KeptConsents.TheHostsIsSpentThoughTheAgentDiesAsItPublishes`.
