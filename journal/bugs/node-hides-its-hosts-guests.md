# On a host with an agent of its own, four commands cleared VMs that had no time

**Found by** the tester of the operator's tools, who followed the runbook on a node for containers. **Fixed.**

**How it showed.** One guest had been in HOLDOVER for 8 s. `doctor` said healthy, `top --once` said that 1 of 1 guest was SYNCED, `audit` said good, and `events` listed nothing. All exited 0.

**Cause.** The commands took any machine with the default clock page for a guest, and said nothing of that choice.

**Fix.** A machine that has both the page and a folder of regions with guests is taken for the host, since its own agent is one of those guests. A line on standard error names the option for the other side.
A user who may not write the folder cannot read the regions, and keeps the guest's side. So does `doctor --cell`, which the guide to cells has always used for the side on which the axes run.

| option that lost, on paper | why |
|---|---|
| Take the host whenever `daemon.lock` exists | A VM with a stray daemon and no guests would be called healthy, whatever its own clock did |
| Let the doctor check both sides | A page that a removed agent has left would still make a sound host broken |

At first `status` changed sides too. The tester of the launches showed that this broke scripts which read its keys, and it gives no verdict, so it keeps the guest's side.

**Cost.** A script that reads the JSON of the other four as root on such a node now gets the host's answer, and needs `--clock /run/cotime/clock` for the old one.

**Test.** tests/tools/cli/test_host_and_guest.py.
