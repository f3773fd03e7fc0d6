# Stamps ignored an alarm if the agent was down, or saw a marker too

**Found by** the tester of the core.

**How it showed.** The reference stepped by 50 ms. Stamps from before the daemon's alarm converted as SYNCED and 50 ms wrong, with the agent dead, or held up until after a marked pause.

**Cause.** A conversion went only by the agent's list. And the agent called an alarm with a marker just a marker, which raises no question.

**Fix.** One function, `omen_of`, says what a disruption means for the unconfirmed bounds. A conversion asks it about whatever the agent has yet to see, which also covers a freeze that the host's time reveals.
An alarm beside a marker takes those stamps back. It logs no wrong stretch, since the step may have come during the pause.

**Cost.** A guest that was paused through a step loses the bounds of its last two rounds of stamps.

**Test.** `Stamps.LoseTheirBoundAtAnAlarmThoughTheAgentIsLateAndAMarkerComesFirst`.
