# An upgrade from 0.5.0 finishes unasked, or not when asked

**Found by** the tester of the roll-out, as two bugs.

**How it showed.** A state disk came late, `state-folder` restarted the unit, and that finished the upgrade: every running application lost its bound. And while the kept agent refused to start, no restart finished it.

**Cause.** The finish was the unit's `ExecStop`. systemd runs that for every stop of a started unit, whoever asks, and never for one that has not started.

**Fix.** `/usr/libexec/cotime/finish-upgrade` removes the links and restarts the unit. No stop finishes anything. So the drop-in is the same on the way back, and the rule for needrestart has gone.
Having `state-folder` kill the agent would have cured one caller, and left `OOMPolicy` and every configuration tool.

**Where else.** A way back that was interrupted between the link and the drop-in never got the drop-in. The link now comes last. If 0.6.0 began the upgrade, `postinst` takes the `ExecStop` out of its drop-in.

**What the fix broke.** Its tester found that a removal no longer took the link away, so a fresh installation ran 0.5.0. And the command did nothing once the link was gone, so a killed one could not be repeated. `prerm` removes the links now, and the command always restarts.

**Test.** `test_every_application_gets_the_kept_release_until_the_command_that_finishes`, in tests/packaging/test_guide_steps.py.

**Cost.** An operator who follows 0.6.0's guide and restarts the unit stays on 0.5.0. dpkg and the tool both name the command.
