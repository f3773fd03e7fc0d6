# The way back from 0.8.0 to 0.7.0 can stop the time, and says nothing

**Found by** the tester of the packages and launches.

**How it shows.** In three ways, under the real dpkg and systemd:

- With `may_change_epoch` in its settings, 0.7.0's daemon refuses to start, and the standby has been stopped.
- On bare metal, 0.7.0's unit does not start the agent.
- After a second upgrade with no reboot, the daemon cannot ask a chronyd that has `cmdport 0`, because its socket's unit stayed active with no socket.

**Cause.** 0.8.0 added a setting and units that 0.7.0 cannot bear, and its `prerm` undoes only the standby.

**What is left to try.** The scripts that run are those of a release that is out, so no later code can mend them. The changelog has the steps. Its kind is ended by a rule: a release adds no setting or unit that the one before cannot bear.

**Test.** None, since it needs only the packages of 0.7.0 and 0.8.0.
