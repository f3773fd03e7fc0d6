# Four wrong dates, lengths and causes in the agent's report

**Found by** the testers of a record under load, and of the clients.

| how it showed | cause | fix |
|---|---|---|
| An agent hung inside a round, and `audit` called 130 ms of HOLDOVER good | The dropout was dated by the model that the round had yet to publish | Such a round counts from when its model came into force. One whose model was dropped keeps the old one |
| A marked move booked 86,400 s outside SYNCED | On another timescale nothing limited the counter's jump. An earlier fix had begun to book that excess | UTC gives the limit a round later. With no limit, the excess is dropped |
| 6 s of HOLDOVER before a frozen pause were planned | The test for an earlier lapse wanted a counter that had run on to the marker | It is enough that the counter passed the margin. The first fix also took one that had been set back |
| `found_wrong` was early by a step of the reference | Only the dropout was moved by the step | The wrong stretch is too. The host waits one look for that |

The other users of the last published model, and the bridge across a lost page, were read for the first two mistakes. The dropped model was found that way.

**Tests.** One for each row, in tests/agent/statistics_test.cpp.
