# After a daemon was killed as it started, a guest's stop was never logged

**Found by** the tester of the fixes to the records. It came with [an earlier fix](old-roll-call-invents-a-dropout.md), and was in no release.

**How it showed.** A guest stopped while the daemon was dead. Five daemons were then killed 3 to 50 ms after their start, and a sixth ran. The log had no line. Without the five it had `guest_stopped`.

**Cause.** The roll call names the file `timescale` of the daemon that kept it. A daemon that died between making that file afresh and its first look passed for one of 0.4.0, and the next one cleared the roll.

**Fix.** A daemon that accepts the roll takes that name out before it makes the file. Its first look puts its own in.
If 0.4.0 comes straight after such a kill, only the log tells that the roll is old, as before the earlier fix.

**Test.** `RollCall.OutlastsADaemonThatIsKilledBeforeItsFirstLook`.
