# A marker shields stamps from a step that no daemon saw

**Found by** the tester of the core, in a soak with steps of `tai`. **Open.**

**How it shows.** The daemon is down, and the reference steps. Readings are SYNCED and wrong until their margin ends, as the assumptions say. The guest is marked before a daemon is back, and its agent sees that.
The stamps from between step and marker then convert as SYNCED for good. They were 6.7 ms wrong. With no marker, the next daemon's alarm takes their bounds.

**Cause.** A marker closes the inquest, since the counter may rightly have jumped. The alarm comes later, when the clock has no bound to be wrong about.

**Tried.** experiments/lost_files/unwatched.patch takes the unconfirmed stamps back at each marker that comes while no daemon watches a reference that can be set. The wrong stamps lose their bounds, but so do the right ones when nothing has stepped.
At the marker the two cases are the same to the agent. The manual promises that a stamp from before a disruption keeps its bound, so that breaks a promise in two faults to keep one in three.

**Left to try.** Keep the question open until the next daemon has looked, and decide it by whether that raises an alarm. That takes a new state in the page's entry.

**Tests.** `UnwatchedStamps.LoseItIfTheReferenceHadStepped` is expected to fail. `UnwatchedStamps.KeepTheirBoundThroughAMarker` is the case that the attempt broke.
