# A reference that stood still was served on, with no alarm

**Found by** the tester of the core.

**How it showed.** With `mode = "poll"` and `cpu`, a PTP device stopped counting. No alarm came for about 1 s, and guests read up to 1.1 s wrong with a bound of 0.28 s.

**Cause.** A listening responder checks the reference every 250 µs, by the reference. With four responders another one raised the alarm, but the listener still spun, perhaps at a real-time priority.

**Fix.** If the reference reads the same before and after a pass over the lanes, the responder stops listening and checks it at once. An answer to a call, which outranks controllers, ends by the same rule.
A stream already had a limit on its reads, and the responders sleep by the kernel's clock.

**Test.** `test_a_lone_polling_responder_finds_that_the_reference_stands_still`.
