# Machines upgrade from 0.7.0 only

## The problem

0.6.0 changed the clock page. To cross that line under running applications, the packages [kept the earlier release in service](ceiling-upgrade.md), and the agent read the earlier page, its copies and its consents.
That took two shell scripts of 175 lines, a source file that knew another release's offsets by heart, and branches in a dozen others. It had four open bugs that no change of ours could reach, since they were in the programs that had been released.
Each run of CI also built the packages of 0.5.0 and 0.6.0, which took 239 and 251 s on ten cores each.

## The decision

All that serves only a running program of 0.6.0 or earlier is deleted. Whatever any release stored still opens, and the tests keep a sample of each format.

## What the packages refuse

These were weighed, and only the last was built:

| option | verdict |
|---|---|
| Say it in the changelog alone | An upgrade from 0.5.0 would restart the agent, which refuses that release's page. The guest would have no clock |
| `Breaks:` on earlier versions | apt satisfies it by doing the upgrade, and it can give no advice |
| Each package checks the version that it replaces | On a machine that is half upgraded, some packages go in and others refuse. A package that is new to the machine always goes in |
| Each package checks the whole machine | Chosen. It is one script, `debian/check-upgrade` |

An upgrade from 0.5.0 to 0.7.0 can be unfinished although every package is at 0.7.0. Its two links show that, but not always. 0.7.0 removes them before it restarts the agent, and also at a plain `systemctl stop`.
The page is then still 0.5.0's, and only 0.7.0's agent can take it over. So the script also reads the page's layout. It looks only at the default path. With another `clock`, the agent itself refuses that page, and says what to do.

The first version refused a machine whose earlier package had been removed but not purged. While dpkg installs a package, it lists that as half installed, with the version that it last had. So the script leaves out its own package, unless that is being upgraded.

A refusal comes after the installed release's `prerm upgrade`, and is followed by its `postinst abort-upgrade`. The first does nothing on the way up. The second restarts a host's daemon, or the agent of an installed 0.5.0, which guests ride out.

No package can refuse to go back too far, since dpkg then tries the earlier package's script, which agrees. Nor can it see the other machines of a host. The guide covers both.

## Two things that are still written for 0.7.0

0.7.0 takes a calibration mailbox as whole only if a copy of its start, which 0.4.0 used, stands beside it. And it takes an agent for 0.5.0's unless its report names it twice.
So this release reads neither, but writes both. A release that need not run beside 0.7.0 can stop writing them, and will still work with this one.
