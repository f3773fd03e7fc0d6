# One place decides a dropout's cause

## The problem

Five places in the agent's statistics each had a say in the cause. A soak and its follow-up showed three wrong answers, each from two faults at once:

| faults | logged | right |
|---|---|---|
| The daemon is away for 0.1 s, and the agent is then held up for 3 s | `daemon_silent` | `agent_held_up` |
| The daemon is silent, the margin ends, and a marker comes before the next round | `agent_held_up` | `daemon_silent` |
| A marker, then a dead agent for 6 s, and a lost page | `marker`, planned | `agent_down` |

The first counted unanswered rounds from before the hold-up. The second took every margin that ended before a marker for a hold-up. In the third, a round with no page measured no time, so the marker's 3 s never ran out.

## The rule

`CauseFinder` hears every round. Whatever takes the bound away is the cause. If the margin runs out, each gap since it was last renewed is laid to one obstacle. The cause is the last obstacle that lasted 400 ms, or the longest if none did.
The 400 ms are the outage that every guest is promised to ride out, so they are no new constant. The same answer is used when a marker's 3 s end.

| option | why not |
|---|---|
| What stood in the way at the very moment when the margin ended | On paper. A hiccup of 20 ms in a daemon's outage of 30 s would take the blame, and such hiccups are ordinary on a full host |
| The largest share of the margin | On paper. A daemon that is away for 1 s of 1.5, and then back, would be blamed for the 5 s for which the agent is then held up |
| Adding up the agent's late rounds, as silence is added up | On paper. In 30 s of silence on a busy host they reach 400 ms. So each absence of the agent counts by itself |
| One streak, which any change between answered and unanswered ends | Built. One unlucky round ended a slow path's streak, so an earlier hold-up kept the blame: 1 of 20,000 drawn pairs |
| A new agent takes `since_last_sample` for the daemon's silence | Built. That includes a hold-up of the last agent: 1 of about 130,000 pairs. The report now carries the silence itself |
| A new agent inherits nothing | Run by accident. A restart of 0.1 s took the blame for a long silence in 30 of 260,000 pairs |

A new agent still knows nothing of a slow path or a hold-up that the last one met, nor whether its own start was held up. It says `agent_down` for those, as the manual states.

A marker's dropout used to stay planned if the round that ended a long hold-up was SYNCED at once. It no longer does.

## The test

tests/agent/drawn_causes_test.cpp draws two of nine faults. The second tends to strike as the first ends, or as the margin or the marker's 3 s do. Its oracle works from the faults' own times, and allows a single answer for about 9 scripts in 10.
The first run had 28 mismatches in 20,000. One was the streak above. The rest were the oracle's: it had not allowed for a round in a calm of under a period, or for the limits of a new agent.

## What an exchange confirms

See [a small jump](bugs/small-jump-passes-for-drift.md). The statistics were split at the same time, into the cause, the confirmation, the time outside SYNCED, the dates and the widest bound.
