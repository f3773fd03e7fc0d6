# With the reference `tai`, alarms still add up if a marker follows each

**Found by** the second tester of the clock's fixes, on the programs after 0.4.0. Release 0.4.0 itself does not show it.

**How it showed.** Daemon and agent ran throughout, and no clock or counter stepped. The host's sleep hook ran `pre` and `post` every 0.3 to 0.4 s, and the guest was marked after each. The promise is SYNCED within 3 s.

| four or six alarms | runs | the most ahead | the slowest SYNCED | runs over 3 s |
|---|---|---|---|---|
| Each with a marker | 24 | 1.9 s | 3.8 s | 5 |
| With no marker | 4 | 0 | 0.31 s | 0 |
| Each with a marker, on 0.4.0 | 6 | 0 | 0.29 s | 0 |

**Cause,** from reading the code. [The allowance](alarms-pile-up-a-lead.md) of 1 s is shared only by alarms with no time published between them. A marker turns it into a lead of the clock, and the next alarm allows another second before that has been slewed away.

**Suggested fix.** The hook's alarm knows that the reference did not step, once the daemon has compared it with the boot time. Let the daemon state how far it stepped back, and allow only that.

**Test.** `Alarms.DoNotAddUpWithAMarkerAfterEach`. Nothing slews there, so its lead is the whole 4 s. Open.
