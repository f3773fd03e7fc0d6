# A known bug fails the run

**Superseded in part** by [the ceiling](ceiling.md), which ended the lead. The checkers now know two bugs by name, and either still fails a run.

**The problem.** The simulator's checker knew three open bugs by name, and a run that showed one exited 0. So did the independent check. Every test that asked only for the exit code excused all of them, in any scenario and at any rate.
A tester saw a lead of 13 ms break `slews_only` in a run that counted as held. The test of that lead was marked as a race, so it could fail neither with the bug nor without it.

**Options.**

| option | result |
|---|---|
| Make them plain breaches | The simplest. But drawn faults show the lead about once in 2,000 schedules, so the test of fresh seeds would fail by chance until the bugs are gone |
| Keep such faults out of the draws | That would change a fault test's load, and lost files in pauses have found many other bugs |
| **Fail the run, and name the bug** | Chosen. A test must list the bugs that its faults can cause, and any other fails it |

The live tests that list any are those of drawn faults and of lost files, and four of the independent check that lose a file while no agent runs. Each bug also has a unit test that always shows it.

**A name must fit its bug,** now that it decides a verdict.

- The lead was excused up to 200 ms. Its real size is how far the counter ran while the agent could not publish. The checker now takes that from the agent's rounds and from when a reader came to the new page. With six runs at once on three cores, 10 of 48 showed leads, of 9 to 17 ms, and all were within it.
- Any wait of over 3 s that touched an undated leap was named after the leap, even one of a millisecond on a path too slow for any proof. Now the leap must be what took the wait past 3 s.
- Disorder among handles keeps its conditions and has no size, since it is as large as the lead that the lost clock had.
