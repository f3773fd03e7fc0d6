# A standby that lacked a guest kept the daemon from alarming it

**Found by** the tester of the standby, with a standby that was short of descriptors.

**How it showed.** `tai` was stepped by 1 ms, sixteen times. After four of the steps, a guest that the healthy daemon served read SYNCED and 1 ms wrong for 54 to 239 ms.

**Cause.** One shared word said that an alarm was owed. Whichever process saw the step first raised the alarm in its own list of guests, and cleared the word. The standby's list may be shorter.

**Fix.** Each process notes a digest of its list of guests. The standby clears the word only if its list is the daemon's. Otherwise it adds a bit, which ends its own debt and not the daemon's.

| also weighed | why not |
|---|---|
| Only the daemon ever clears the word | We built that first. Guests then counted two disruptions for one step, the second at the return of a dead daemon, and a live test failed |
| The standby remembers in its own memory which trouble it has raised | The count of troubles rises at each failed check, so it names no run of them. A standby that was stopped through a whole recovery could not tell the next run from the last |
| The standby alarms only regions that have a time | A marker takes the time away too, and that guest's stamps are still in question |

The notes keep their layout. A standby of 0.8.0 still clears the word, until the upgrade restarts it. A daemon of 0.8.0 that finds the new bit raises a full alarm where a warning would have done.

**Cost.** If a standby with another list is first, a guest gets two alarms for one fault. It has no bound between them.

**Test.** `OfAStandbyThatLacksAGuestKeepNoAlarmFromIt` in tests/daemon/standby stops the standby at each place of its alarm. The old rule is a planted defect there. The tester's script now sees 5 ms at most, against 3 ms in its control.
