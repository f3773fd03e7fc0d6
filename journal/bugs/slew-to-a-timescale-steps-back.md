# The slew to a new timescale begins with a step back

**Found by** the tester of the clock's fixes, on the programs after 0.4.0.

**How it showed.** The clock was 200 ms ahead when the daemon came back with another `identity`. The guest slews to such a timescale, with no consent. One handle's next reading was 10 to 16 µs below its last, in 7 changes of 8. On the same timescale it never was.
The promises are that a guest corrects by slewing, never by a backward step, and that a handle never reads below itself.

**Cause.** `choose_epoch` gives the slew a new epoch, and `sets_clock` in src/clock/page/terms.cpp takes any new epoch for a setting. So the model, which runs at half speed from the round's start, is not restarted, timed or settled. The step is half the time until it is published.
`CarefulRead::owes_order` likewise drops the handle's mark at any new epoch.

**Fix.** A model now says whether it has [consent](../consent.md), and nothing else excuses it from order. The first model of any other epoch is published like every model, but may step ahead.
That also covers a setting forward by less than the publication's delay.

The tester of the core found it again, as 12 to 26 µs in 4 moves of 5.

**Tests.** `Order.ASlewToAnotherTimescaleThatIsPublishedLateDoesNotStepBack`, `Order.ASlewToAnotherTimescaleDoesNotStepBack`, and `Histories.*`.
