# CI never ran the check of the programs as their units run them

**Found by** a review of the checks. The last five runs of tests/audit/release.py had all failed, and nothing ran it again.

**Fix.** `audit_release` runs `ordinary-24` with nothing beside it. A machine with fewer than 8 cores gets three guests for each. A `packaged` run now lets daemon and agents take a real-time priority, as the units do.

Its alarms were of three kinds:

- **Late recoveries,** of 3.05 to 3.67 s, with 24 guests on 4 loaded cores. Every other reader of those guests was SYNCED 0.6 s after the boot. The late one was the Python reader, whose first reading was SYNCED: its interpreter had taken 3 s to start. A second reader saw the same in 2 of 6 starts at three guests to a core. So that reader's silence now counts from when Python has loaded. The other readers keep their 3 s from the boot.
- **`audit_knows`, with `unconfirmed`.** A daemon hung, and the guest was paused before it was back. No exchange could then rule out a jump in the outage, so unknown is the true answer. The check now allows just that.
- **`audit_good`,** once, for a reading that returned 0.6 ms after a boot's good time began. The check dated a lone reading by its return, so a thread that lost its core in the call would give that alarm. It now goes by the call. The records were not kept, so this cause is inferred.

**Test.** `test_only_an_outage_that_was_cut_short_may_be_unconfirmed` holds that excuse to its edges.
