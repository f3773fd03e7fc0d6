# `audit` said good for a reading that followed a lost page

**Found by** [the tester of the audit](audit-held-against-readings.md). **Fixed,** but for an application that outlives what looks like its guest's boot.

**How it showed.** The clock page or the region is lost, and the agent is soon SYNCED on a new one. An application that was idle meanwhile gets one HOLDOVER reading when it next looks. `cotime audit` called that moment good.
It said the same of all the time in which an application cannot follow, as with the library of 0.5.0 after an upgrade.

**Cause.** The record is of the clock that the agent publishes. Nothing told the agent which handles were still on the old page.

**Fix.** The agent asks the kernel for a write lease on each lost file, which it gets only when the last mapping has gone. The report dates that, and the time until then is `old_page`, which is unknown.
The files are linked beside the page meanwhile, so the next agent goes on asking.

| option that lost, on paper | why |
|---|---|
| The reading that follows is SYNCED | A SYNCED read promises no system call. It would not help a handle that cannot follow |
| Members note in the ceiling when they follow | Observers may write nothing |
| Readers take a lock that their mapping keeps | The library of 0.5.0 does not, and a seccomp filter may forbid the call |
| inotify's `IN_DELETE_SELF` | A user gets 128 instances, and a watch dies with its agent |
| A search of `/proc` | The agent has no capabilities, and cannot see other users' processes |
| All time after a loss is unknown until the next boot | Every upgrade is such a loss. This remains only where the kernel cannot be asked |

## What cannot be known

Let a guest lose its folder and its region while no agent runs. In one history an idle application still maps the old files, and in the other it has exited. No name or descriptor leads to those files, and an idle application does nothing.
So the next agent sees the same in both, for ever. It must either call the late reading good, or never call anything good again.

In a VM the kernel's boot id shows that there was no boot. The agent then takes the second course, if its lock or the region's claim is left. A process does so if its lock is left.
For a process, an empty folder is also how each new container starts, and the logs already count that as a boot. There it takes the first course, or a restarted container would be unknown until its host booted.

## Narrowed

The tester of histories showed that the proof assumes more than the code did. With the folder lost and the region **kept**, both audits said good for 3 s in which none of 2,152 readings was SYNCED. The region's claim showed all along that the clock had been set in this boot.

The claim now also names the agent's container, by its PID namespace and the start of that namespace's first process. An agent that finds its own boot and container there takes the second course.

| option that lost, on paper | why |
|---|---|
| Go by the claim's boot alone | A container shares its host's boot id and keeps its region, so each restart of one would leave it unknown for life |
| Go by the note in the state folder too | A process guest that is shut down and launched again has just that: a new region, an empty folder and its old disk |

## Narrowed again

With the region lost too, the agent still took the first course, and a soak [met that](audit-misses-a-follower-after-a-lost-region.md). It now takes the second whenever the region or the state folder knows of this boot, unless [a witness](../who-has-a-region.md) shows that no application is left.
In a container, that is also so if the clock is on a new file system. Root's agent searches the processes after any loss that `daemon.lock` lists under its name, and so needs no state folder.

**Cost.** An agent without root, which is launched again on its old state folder after its region was deleted with no daemon running, is unknown until `PATH.old-*` is deleted. That history is the same as the loss. Use `provision --remove`.

An agent without root used to ignore what `daemon.lock` lists once its state folder was lost too, since it cannot search. It now says unknown as well, until the daemon finds the lost region free.
`test_an_agent_that_cannot_search_doubts_a_lost_region_though_its_state_is_lost_too` shows both. If no daemon saw that loss, deleting `last-page` therefore no longer avoids the doubt, and [such a relaunch stays unknown](relaunch-stays-unknown.md). That history is the same as the loss.

**Still open** if the state folder and `daemon.lock` are both lost too. That is a first launch in every file, so the proof above holds.
Root could search at every first launch, but a crowd's boot would then be unknown for minutes. `test_a_reading_on_a_folder_that_was_lost_with_no_agent_is_not_good`, in tests/storage/events/test_old_handles.py, has six cases, and this one is expected to fail.

## Two changes at once

If `name` changes along with `clock`, the agent has a new region and a new page, which is a first launch again. The state folder that was kept cannot say otherwise, since guests may share one.
Let the old guest's agent stop, and another guest be launched for the first time on that state folder. Every file is then the same as after the renaming, and the new name's time is truly good. So no fix is possible under the new name. The applications are left under the old one, whose audit is not good, and neither is the host's.
`test_a_reading_on_the_last_path_is_not_good_if_the_guests_name_changes_too` is expected to fail.

Nothing is left to try in either case. The manual says [what `good` speaks for](../../docs/reference/audit.md#what-good-speaks-for).

**Tests.** `test_the_reading_in_which_an_idle_application_follows_a_lost_page_is_not_called_good` has five kinds of loss, each with a restart of the agent.
The random faults no longer excuse the reading that follows, and have a second application that reads every 0.7 s.
