# The upgrade to the ceiling

**Superseded** by [upgrades from 0.7.0 only](upgrades-from-0.7.0.md). The kept release that this describes is gone.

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

## Between the installation and the restart

The first version only left the old agent running, if that had no ceiling mapped. It had three gaps. An application that started before the agent's restart could not open the clock.
A crash of the old agent brought in the new one, and cost every running application its bound. And after going back, the old agent refused the new page, so applications held over until a reboot.

All three come from dpkg changing the files before the operator changes the release. These ways to part the two were weighed, and only the last was built:

| option | outcome |
|---|---|
| Refuse the installation while the old agent runs | It fails an unattended upgrade, and the plant must stop for the whole installation |
| The new library hands each call to the old one, by `dlopen` | A branch in every function for good, and it does nothing for the agent |
| A new soname | Every program would need a rebuild |
| Bind mounts of the old files over the new | They can be made only after the unpacking, which leaves a gap, and dpkg cannot replace a mount point at the next installation |
| `dpkg-divert` | It outlasts a reboot, so something would have to undo it at boot, before any application starts |
| **A copy of the serving release, reached through one link in `/run`** | Taken. Removing the link switches everything at once, and a reboot or a power cut removes it |

`debian/keep-release` makes the copy before dpkg replaces the first file. Each user of it falls back to the installed file when the link is gone:

| who | finds the copy by |
|---|---|
| A program | An entry in `ld.so.conf.d`. The loader goes on to its usual folders if the cache names a file that is not there |
| Python | A `.pth` file. The new module needs `cotime_is_member`, so it cannot run on the old library |
| The agent's unit | An optional `BindReadOnlyPaths=`, which works with an `ExecStart=` of the user's too. `ExecStop=` removes the link if the agent still runs, which it does only at a stop that was asked for |
| `cotime` | Running the copy in its place. We first meant to bind its symbols lazily, so that it could start on the old library. But the loader checks symbol versions at once, so the packaged programs have a run path to their own library |

The copy is on disk, since `/run` is often mounted `noexec`. The link is not in `/run/cotime`, where the agent could point every program at another library.

The way back is the same mechanism, run by this release's `prerm`. 0.5.0's script restarts the agent, which cannot be told from an operator's restart. So there only a reboot ends the copy's service.

## The old page

The new agent sets the old page's flag for "moved". An earlier library then has no bound, looks for the next page, cannot read it, and stays behind its own mark. That path has been in every library since 0.4.0.
The agent reads three words of the old entry: where it began, its epoch and its timescale. So a guest that waits for consent still does, and the new clock starts no lower than the old agent's last round.

With 0.5.0's programs as processes, an old application was unbounded and in order through two marked jumps, under either release of the host, whether the old agent was stopped or killed.

## The group

The packaged agent is root with no capabilities, so it cannot give the ceiling to a group that it is not in. `SupplementaryGroups=` would do for `cotime`, but the unit would not start without that group, and another `members` would need a drop-in.
An owner may always set an access control list, so the agent falls back on that. A container's read-only mount refuses even a member, so the agent lends the ceiling by the peer's user and groups.

## Under emulation

An offer is void if the agent takes over 87 µs to make it, and each of eight attempts has twice as long. We feared that an emulated VM would need most of them. A counting agent ran once in a VM with one vCPU, beside a member that never stopped reading:

| oscillator | first attempt | second | third | fourth | none |
|---|---|---|---|---|---|
| shared, 30 s | 258 | 1,075 | 16 | 1 | 0 |
| own, 15 s | 343 | 551 | 6 | 0 | 0 |

All 37 million readings were SYNCED and right, so nothing was changed.

## What stays for earlier guests

The daemon still writes its account, and keeps its last time before an alarm. No agent of this release reads them, but earlier ones do.

## What is left open

- Going back is finished only by a reboot of the guest, since the old agent refuses a page that it does not know.
- An installation from source has no copy. There an application that starts before the agent's restart cannot open the clock, and the doctor says so.
