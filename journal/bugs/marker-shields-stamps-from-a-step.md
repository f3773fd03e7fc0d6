# A marker shields stamps from a step that no daemon saw

**Found by** the tester of the core, in a soak with steps of `tai`.

**How it showed.** The daemon is down, and the reference steps. Readings are SYNCED and wrong until their margin ends, as the assumptions say. The guest is marked before a daemon is back, and its agent sees that.
The stamps from between step and marker then convert as SYNCED for good. They were 6.7 ms wrong. With no marker, the next daemon's alarm takes their bounds.

**Cause.** A marker closed the inquest, since the counter may rightly have jumped. The alarm came later, when the clock had no bound to be wrong about.

**Tried.** experiments/lost_files/unwatched.patch takes the unconfirmed stamps back at each marker that comes while no daemon watches a reference that can be set. The wrong stamps lose their bounds, but so do the right ones when nothing has stepped.
At the marker the two cases are the same to the agent. The manual promises that a stamp from before a disruption keeps its bound, so that breaks a promise in two faults to keep one in three.

**Fix.** A marker now leaves the question open for alarms alone. A daemon checks the reference before it sends a Follow_Up, so the first exchange closes it. An alarm before that takes the stamps back, but calls no stretch wrong, since nobody knows which came first.
That is what already happened when the agent saw marker and alarm in one look. So the answer no longer depends on when it looks, and the fix covers a hung daemon and a `monotonic` that broke its limit too.

We had thought that this needed a new state in the page's entry. It does not: the question's last model loses its bound, which no open question did before. The layout is the same, and 0.7.0's library already withholds the bounds of an open question's stamps when it sees an alarm before the agent does.

| before the next exchange | the unconfirmed stamps |
|---|---|
| more markers, warnings, or another agent | stay in question |
| an alarm, or a failed read of the reference | lose their bounds |
| the region is lost | lose them if the reference can be set, since the alarm may have gone with it |
| another host answers | lose them if the old reference can be set, and a round there had confirmed nothing |

**Where else.** A daemon that has lost its predecessor's evidence cannot see the step. It raised a plain warning, which takes nothing back, and none at all if a marker had withdrawn the host's time. It now warns as of a failed read, in both cases. So the next exchange judges the stamps, or they lose their bounds if a marker has come.
The first fix covered only a marker that the agent had seen before that warning. A paused guest finds both at one look, and kept its false bounds. So a marker now takes the stamps back in either order.

**Cost.** Right stamps of the last round or outage lose their bounds if the reference breaks between a marker and the next exchange.

**What no design can tell.** A guest may leave its host after a step, and before either a daemon or a failed round has shown anything. That is [a bug of its own](move-shields-stamps-from-a-step.md).

**Tests.** `UnwatchedStamps.*`, and tests/library/api/test_unwatched_steps.py, which runs the real programs with steps of 0, 5 ms and -2 s. On 0.7.0 both steps fail. With the new agent beside 0.7.0's daemon and library, all three passed in 3 runs of 3. A fourth case loses the evidence, and takes the new daemon. Each also runs with the agent paused.
