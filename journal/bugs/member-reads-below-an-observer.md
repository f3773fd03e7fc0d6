# After a marker with no usable date, a member reads below an observer

**Found by** a soak of the ceiling, at 728 µs. The tester of recorded histories showed its size.

**How it shows.** An observer reads SYNCED. A marker comes that has no date, as vmclock's, or one on another timescale, as after a migration. A member then reads lower, in the same epoch.
The gap is the time since any member or the agent last read: a round as a rule, and 3.01 s after agent and daemon had been down for 3 s. The lower reading has no bound.

**Cause.** A marker makes the counter worthless, so the clock stands at what the files show. An observer writes in none.

**Open. No design keeps all three promises:** this order, a lead of at most 67 µs at a marker, and that an observer cannot harm the others.
In one history 10 s pass, and an observer reads. In another no time passes, the counter leaps by 10 s, and the observer's user does by hand whatever that reading would have done. An undated marker ends both.
A member sees the same counter and the same records, so it gives the same time. That is 10 s too low in the first, or 10 s ahead in the second, where SYNCED then takes 20 s.

These were weighed against the code, and none was built.

| option | why not |
|---|---|
| Stand at the end of the holdover margin | Every migration would begin 30 s ahead, and take a minute to recover |
| Believe the counter for up to a second past the ceiling | It covers a freeze after any single fault. But each short leap becomes a lead, and a jump back is not covered |
| A second ceiling in a file that everybody may write | Any user could cut it short, which [kills some applications](cut-page-kills-some-applications.md), or grow it until `/run` is full |
| The same in a sealed memfd, believed only up to the margin's end | It cannot be cut. But it ends with its agent, so each restart splits the readers, and it is the second history above |
| The same in System V memory | It outlasts the agent, but containers do not share it |

The cure is to admit the program as a member. [A sandbox no longer prevents that](sandboxed-member-is-an-observer.md).

**Test.** `Order.NoMemberReadsBelowAnObserverAfterAMarkerWithNoDate`, which is expected to fail.
