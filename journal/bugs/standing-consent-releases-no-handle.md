# A consent in a guest that has no bound releases no handle

**Found by** the third tester of the core, on the programs after 0.4.0.

**Promise.** `cotime new-epoch` in a guest sets back any application that stands ahead of the clock. If it exits 3, the consent stands, and takes effect when the daemon answers.

**How it showed.** A handle [stood 100 s ahead](consent-leaves-a-handle-standing.md) of the clock.

| at the command | exit code | the handle, 4 s later |
|---|---|---|
| The guest is SYNCED | 0 | on time |
| The daemon is down, and starts straight afterwards | 3 | 93 s ahead, beside a new handle that is SYNCED |
| The daemon runs, and nobody vouches for the guest | 3, "the daemon does not answer", which is false | 93 s ahead |

In the last case the command can never release the handle. Such a guest is the one whose counter is most likely to leap.

**Cause.** `start_new_epoch` in src/agent/agent.cpp calls `Writer::release_handles` only after a report that has a bound. Without one it leaves the consent to the synchronizer, which forgets it if the clock itself is not over a second ahead.
An unvouched guest's reports never have a bound, however well the daemon answers.

**Fix.** With [`--force`](needless-new-epoch-is-not-refused.md), the agent releases the handles in both branches. A recent exchange shows that the daemon answers, as a bound does.

**Test.** `test_consent_releases_a_handle_that_read_during_a_leap[True]`, in tests/clock/page/test_faults_together.py.
