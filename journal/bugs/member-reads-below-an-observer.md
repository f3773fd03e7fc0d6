# After a marker with no usable date, a member reads below an observer

**Found by** a soak of the ceiling, at 728 µs. The tester of recorded histories showed its size.

**How it shows.** An observer reads SYNCED. A marker comes that has no date, as vmclock's, or one on another timescale, as after a migration. A member then reads lower, in the same epoch.
The gap is the time since any member or the agent last read: a round as a rule, and 3.01 s after agent and daemon had been down for 3 s. The lower reading has no bound.

**Cause.** A marker makes the counter worthless, so the clock stands at what the files show. An observer writes in none.

**No design keeps all three promises:** this order, a lead of at most 67 µs at a marker, and that an observer cannot harm the others.
In one history 10 s pass, and an observer reads. In another no time passes, the counter leaps by 10 s, and the observer's user does by hand whatever that reading would have done. An undated marker ends both.
A member sees the same counter and the same records, so it gives the same time. That is 10 s too low in the first, or 10 s ahead in the second, where SYNCED then takes 20 s.

**Fixed where the counter has not gone back.** Order comes first, so the second history pays. Observers raise a *trail*, a second ceiling in System V memory, and then look at the markers again.
A held clock stands at the trail only if the marker has no date, and no higher than the counter's own time and the end of the margin. The 3.01 s became 0 in 4 runs of 4.

Any user can write a trail. With a false one and no leap, five markers put a member at most 51 µs ahead, and SYNCED was back within 0.12 s.

| option | why not |
|---|---|
| Stand at the end of the holdover margin | Every migration would begin 30 s ahead, and take a minute to recover |
| Believe the counter within the margin, with no record | Each short leap becomes a lead, though nobody read it |
| The same, only once the agent has lent to an observer | One `cotime now` would turn that on for good |
| A file that everybody may write | Any user could cut it short, which [kills some applications](cut-page-kills-some-applications.md), or grow it until `/run` is full |
| A sealed memfd | It ends with its agent, and every member would have to ask for it |
| Believe the trail beyond the counter | It would cover a jump back. But any user could then put every migration 30 s ahead |

The segments are marked for removal at once, so they last as long as any handle or agent has them. An agent makes none if half of the system's segments are taken.

**Open** if the counter goes back under the marker, or either program has no trail. A container has its own System V memory as a rule, and under a seccomp filter the library does not risk the calls. Nor does a handle get one later if none existed at its opening. The cure there is to admit the program as a member.

It is also open once the agent and every handle have ended, since the trails go with their last holder. The tester of the core saw 2.3 to 2.7 s after a double outage of that length.
The next agent then has the same files whether an observer read or the counter leapt, which is the case of the proof above.

**Tried: the next agent takes over the last one's trails.** With experiments/lost_files/lasting-trails.patch, the segments are not marked for removal, and the page's roster leads to them. That cured the case in its test.
We then launched 60 process guests one after another, in an IPC namespace of their own. Each was stopped cleanly, and its folder deleted.

| guests that have left | 1 | 10 | 50 | 52 | 60 |
|---|---|---|---|---|---|
| segments left behind, of the system's 4,096 | 10 | 100 | 500 | 520 | 536 |

From the 53rd on, no user got a trail of its own, though no other guest ran. At two segments each, all trails would end after some 820 guests, with half of the system's segments taken from other programs until a reboot.

| a cure for that leak | why not |
|---|---|
| Remove them at a clean stop | The bug stays for each planned outage, and each guest that is killed still leaks |
| An agent removes the sets that nobody has attached | A guest in an outage leaves just such a set. Only its page says otherwise, and a neighbour need not see that |

A set can be kept for an agent that may come back only by keeping it for one that never will. Telling the two apart takes a keeper, which is a new mechanism in a finished part. For a container, so is a loan of the trail: System V memory has no descriptor to lend.

**Cost.** If the counter leaps ahead under an undated marker, an observer that has read the leap delays SYNCED as a member would, and so does a false trail. The tester of the fixes saw 9.9 s for a leap of 5 s. The most is twice the margin, or 60 s by default.
Whoever can write a trail can also wipe it or free its page, so [users have their own](any-user-stalls-an-observer.md).

**Tests.** `Order.NoMemberReadsBelowAnObserverAfterAMarkerWithNoDate` and `Order.AFalseTrailCountsOnlyAsFarAsALeapAndTheMargin`. The two named `Order.NoMemberReadsBelowAnObserverIf...` are expected to fail. The drawn histories have no trail.
