# The next agent spins at its start, if the last died as it published a slew back

**Found by** the fixer of the library, from [the same wait in a read](read-spins-for-as-long-as-the-agent-was-dead.md).

**How it showed.** A counter leapt by 60 s with no marker. The agent was killed, and the page was given the head that a death in the first publication of the slew back leaves. That window is microseconds wide.
The next agent, started 4 s later, spun for 4.0 s before it answered. With the head left alone it took 0.07 s. The guest is far from SYNCED in either case.

**Cause.** `Writer::settle` waited until the new model has passed the old one's present value, since nobody knows how late the flip was. At half speed that takes as long as the agent was dead, up to the size of the leap.

**Fix.** The agent notes the value that it must pass, leaves the entry unsettled, and starts its other work. Each round's check settles the entry if it can. Readers see the same heads as they did while it spun.
Until then it publishes only what owes no order, which is a consent, or what is lifted to that value, which is a disruption or a new page. An agent that was only stopped at that point does the same.

A handle that gave up its own wait was in a private epoch only until the next publication. If it gave up after the agent had started, its mark was higher than the agent's value, and it then stood above the others in their epoch.
It now stays apart for as long as it stands at that mark.

| option that lost | why |
|---|---|
| Give up after 50 ms | One handle could read below another |
| Step the clock up to that value at once | After a long death, handles that have followed the slew are right again. They would leap by its whole size, and SYNCED would take twice that |

**Cost.** SYNCED comes no sooner than it did. A disruption or a handover during the wait undoes as much of the slew as was still to be waited for.

**Tests.** `test_the_next_agent_starts_at_once_though_the_last_died_as_it_published_a_slew_back`, in tests/clock/page/test_hampered_readers.py, and `AfterALongWait.*`. The page's Spin model was not extended to those two lifts.
