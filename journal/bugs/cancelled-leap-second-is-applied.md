# A leap second that the kernel has cancelled is applied all the same

**Found by** the tester of the clients and connectors.

**How it showed.** An emulated host ran Linux 6.1 with a leap second announced. Its clock was stepped by 50 ms a few seconds before midnight, and the flag was set again, as a time daemon does. The kernel inserted no second. For 130 to 190 ms after midnight, `cotime_to_utc` was 1 s wrong with a bound of 3.5 ms. Those readings stayed wrong when they were translated seconds later. With the leap alone, or the step alone, none was wrong.

**Cause.** A step makes Linux forget when the leap is due (`ntp_clear`), but it leaves `STA_INS` and the state `TIME_INS`. So `interpret` goes on announcing the leap. The daemon's looks after midnight find the TAI offset unchanged, which `SystemClockModel::follow_calendar` takes for no news. The calendar changes only at the next report from `adjtimex`, which moves the leap to the following midnight. The closed segment keeps the false leap for good.

**Fix.** A look that is over 10 ms past the leap, with the TAI offset unchanged, shows that it did not come. The segment then ends at the last look before midnight, and announcements are ignored until the flag has been lowered.
Looks within those 10 ms are passed over, since the kernel applies a real leap only at its next tick. Had they extended the segment, they would have stayed wrong for good.
Dropping the announcement at every step was the other option. A time daemon that lowers the flag and raises it again between two reports would then get a real leap unannounced.

**Test.** `test_a_leap_that_is_announced_but_does_not_come_leaves_no_wrong_translation`, in tests/daemon/utc/test_cancelled_leap.py. It uses a stand-in for the kernel.
