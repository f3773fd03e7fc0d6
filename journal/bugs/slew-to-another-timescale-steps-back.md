# A slew to another timescale begins with a step back

**Found by** the second tester of the core, on the real programs.

**Promise.** A host that is up to 1 s behind is slewed to. The clock never steps back without consent, and no handle reads below its own last reading.

**How it showed.** The daemon was restarted in a time namespace 0.5 s further behind, as on another host, while one handle read in a loop.
In 4 of 5 such moves it went back as the epoch changed, by 12 to 26 µs. With the same restarts on one timescale, and the counter put 0.5 s ahead, it never did.

**Cause.** `choose_epoch` gives `kSlew` with a new epoch id, and `sets_clock` takes every change of id for a setting.
So `continued` does not join the new model to the present time, and `Writer::publish` flips it as settled, with no wait.
The model has run at half speed since `next_switch`, while readers followed the old one at full speed. The step is half of that delay, so a stall of 4 ms makes it 2 ms.
The handle's mark does not help, since `owes_order` drops it in another epoch.

**Suggested fix.** Let the model say whether it sets the clock, and publish a slew into a new epoch like any other slew. Keep the handle's mark unless `last_setting` has changed.

**Test.** `Order.ASlewToAnotherTimescaleThatIsPublishedLateDoesNotStepBack`.

Open.
