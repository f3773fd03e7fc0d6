# A read spins for seconds after the agent dies in a publication

**Found by** the tester of the clients and connectors.

**How it showed.** A counter leapt by 3 s with no marker. The agent was killed just as it published the start of the slew back. An application's next `cotime_now`, 2 s later, spun for 1,883 ms. Killed 10 ms later in the same slew, the read took 0.05 ms. docs/guide/real-time.md gives 50 ms as a read's worst case. The signal was timed by watching the page, and hit at the first try.

**Cause.** The head is left unsettled, so `outwait` spins until the new model has passed the old one's present value. The new one runs at half speed, so that takes about as long as the agent has been dead, up to the size of the slew. Each handle pays once, so a slow loop or a newly started program pays most. An agent that is restarted at once keeps the wait short. The window is microseconds wide, since `flip` deletes its timer between the two stores.

**Fix.** After 50 ms the read raises the handle's mark to the value that it was waiting for, and returns that. The handle stands there, unbounded and in a private epoch, until the new model has passed it.

| option | outcome |
|---|---|
| Return the higher of the two models, in the shared epoch | A handle that finished its wait earlier is on the new model, and would read lower |
| Trust the publication's timer to limit how late the head moved | Order would rest on a timer, which a real-time kernel may run late |
| Stand in a private epoch | Chosen. It is the same wait, made without holding the thread |

**Test.** `test_a_read_is_quick_though_the_agent_died_as_it_published_a_slew_back`, in tests/clock/page/test_hampered_readers.py. It writes the head that such a death leaves.
`LongWait.AHandleGivesUpAndStandsAboveTheOldModelInAPrivateEpoch` checks the readings.
