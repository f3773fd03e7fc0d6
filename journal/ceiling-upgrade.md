# The upgrade to the ceiling

## The problem

Up to 0.5.0, an upgrade restarted the agent under running applications, and they noticed nothing. The ceiling cannot keep that. An earlier library raises no ceiling, and knows another layout.

## Options

| option | outcome |
|---|---|
| The agent publishes both layouts | Turned down. It would keep all that the ceiling removes: ties, settling, witnesses and handovers |
| The new library also reads the old page | Turned down, for the same reason. It would let an application start between the installation and the agent's restart |
| Restart the agent at the installation, as before | Turned down. Every controller would lose its bound in the middle of `apt install` |
| Leave the old agent serving, and say so | Taken |

None of the first three was built.

## How it works

The package's script asks whether the running agent has a ceiling mapped. Comparing versions would fail on a second upgrade with no reboot in between, and reading the page would miss one that has been moved.

The new agent sets the old page's flag for "moved". An earlier library then has no bound, looks for the next page, cannot read it, and stays behind its own mark. That path has been in every library since 0.4.0.
The agent reads three words of the old entry: where it began, its epoch and its timescale. So a guest that waits for consent still does, and the new clock starts no lower than the old agent's last round.

With 0.5.0's programs as processes, an old application was unbounded and in order through two marked jumps, under either release of the host, whether the old agent was stopped or killed.

## The group

The packaged agent is root with no capabilities, so it cannot give the ceiling to a group that it is not in. `SupplementaryGroups=` would do for `cotime`, but the unit would not start without that group, and another `members` would need a drop-in.
An owner may always set an access control list, so the agent falls back on that. A container's read-only mount refuses even a member, so the agent lends the ceiling by the peer's user and groups.

## What stays for earlier guests

The daemon still writes its account, and keeps its last time before an alarm. No agent of this release reads them, but earlier ones do.

## What is left open

- An application that starts between the installation and the restart cannot open the clock.
- If the old agent crashes in that time, systemd starts the new one, and running applications lose their bound.
- Going back takes a reboot of the guest, since the old agent refuses a page that it does not know.
