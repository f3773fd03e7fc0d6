# One guest could make Linux stop its neighbours' controllers for 50 ms

**Found by** the tester of the exchange.

**How it showed.** The daemon had two cores, each with a 100 Hz controller that took 80% and a busy normal task. One guest kept asking, within its rate limit, and said that it went unserved. In 10 s the controllers were stopped six or seven times, for 50 to 80 ms, even with `rescue_priority = 1`.

**Cause.** Linux stops real-time tasks when normal ones have had under 5% of a core. Three things let the responders take the controller's whole gap:

- [Each had its own budget](turns-add-up-on-a-core.md), and two shared the core.
- A responder earned rest while the controller ran, though normal tasks got nothing then.
- A turn was paid for afterwards. A gap could end first, and then the controller's time paid.

**Fix.** A raised responder that has waited for its core starts with no rest in hand, and no turn is longer than a quarter of the time since. So it takes a fifth of the gap, plus one unpaid turn of under a fifth more. Of a spare 15%, that leaves normal tasks 9%, or 6% if calls take their whole 5%.
Dropping the rest in hand alone was not enough, by our reckoning: a gap of 750 µs still had room for one whole turn of 500.

**The same mistake elsewhere.** A call ended a responder's rest and forgave it, so a whole turn could follow each call. On a core with no controller, that came to about half of it. A call is now paid for like any turn, and turns stay brief until the rest is made up.
Loops that work for under 200 µs are not seen as waits here. They need not be, since turn and rest both span many of their periods. The main thread's loan and the head start do not depend on what a guest sends.

**Tests.** `RaisedResponder.LeavesNormalTasksMostOfAControllersGapOfAnyLength` and `TakesUnderAFifthFromNormalTasksThoughCallsCutItsRestShort`. The tester's load now gives no stop, and a longest wait of 0.12 ms.

**Cost.** Beside controllers, the first 2 ms of a gap have shorter turns.

**A wider check.** Three cores each had a controller at 85%, a busy normal task and two guests, which were marked. Each load ran once, for 5 s, on a busy VM. No controller waited for over 2.3 ms.

| the slowest guest was SYNCED after, s | 100 Hz | 250 Hz | 1 kHz | 4 kHz | 8 kHz |
|---|---|---|---|---|---|
| honest guests | 0.49 | 0.47 | 0.46 | 1.87 | 1.07 |
| and one that floods | 0.65 | 0.46 | 0.24 | 1.86 | 0.92 |
