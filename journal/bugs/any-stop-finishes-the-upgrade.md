# An upgrade from 0.5.0 finishes unasked, or not when asked

**Found by** the tester of the roll-out, as two bugs.

**How it showed.** A state disk came late, `state-folder` restarted the unit, and that finished the upgrade: every running application lost its bound. And while the kept agent refused to start, no restart finished it.

**Cause.** The finish was the unit's `ExecStop`. systemd runs that for every stop of a started unit, whoever asks, and never for one that has not started.

**Fix.** `/usr/libexec/cotime/finish-upgrade` removes the links and restarts the unit. No stop finishes anything. So the drop-in is the same on the way back, and the rule for needrestart has gone.
Having `state-folder` kill the agent would have cured one caller, and left `OOMPolicy` and every configuration tool.

**Where else.** A way back that was interrupted between the link and the drop-in never got the drop-in. The link now comes last. If 0.6.0 began the upgrade, `postinst` takes the `ExecStop` out of its drop-in.

**What the fix broke.** Its tester found that a removal no longer took the link away, so a fresh installation ran 0.5.0. And the command did nothing once the link was gone, so a killed one could not be repeated. `prerm` removes the links now, and the command always restarts.

**What else it broke.** An operator who followed 0.6.0's guide stopped the applications, restarted the unit, and stayed on 0.5.0. With `members` set, that restart or any crash left no agent at all.

**Second fix.** The harm of a stop was that running applications lost their bound, and 0.6.0's step begins by stopping them. So a stop finishes again if somebody asked for it and no process but cotime's own maps its library, page or region.
`state-folder` notes its own restart, which never finishes, and the rule for needrestart is back. A container with its own copy of the earlier library may be down at that moment, which is why no restart of cotime's own counts.
The kept agent is shown a copy of the settings without `members`. Finishing whenever it refuses was the other option, but then a crash would strand the applications.

**Tests.** `test_every_application_gets_the_kept_release_until_the_command_that_finishes`, in tests/packaging/test_guide_steps.py, and test_finishing_restart.py beside it.

**Cost.** While 0.5.0 is kept, each start of the unit runs two more short commands, and each stop reads every process's mappings.
