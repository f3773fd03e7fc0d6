# A process guest that is launched again stays unknown

**Found by** a tester of the fix for [late followers](audit-misses-a-late-follower.md), which caused it. **Fixed** wherever a witness can speak.

**How it showed.** 36 guests were each relaunched seven times on an empty folder, while the daemon was held up for up to 1.5 s at a time. With agents that were not root, `cotime audit` said `old_page` of 9 of them for the rest of their lives. No application had ever run.

| cause | fix |
|---|---|
| A region that came and went before the daemon looked stayed in `daemon.lock` as lost. From then on, any guest that ended in doubt handed that to all its later lives | A region that was never served had no clock. A daemon that began with no loss on record, and has had an answer to each lease, goes by its own leases alone |
| An agent could note its loss just after the daemon had struck that off | The daemon looks again when it admits the new region |
| On a region that was kept, the agent gave the daemon 0.5 s to say whether anybody had it | The first answer may take 1.5 s. A new region waits for the same thread |
| In a boot that 0.6.0 had a part in, the record is incomplete, and cleared a guest only when its region was deleted. So every relaunch on a kept region was unknown | The daemon also clears a guest whose region it finds free, if the last agent had no stragglers |
| Root's agent waited for its search, which takes minutes in a crowd | It asks the record too |

The old rule also erred the other way. It forgot a loss that no daemon had seen, if another guest's lost region was still held when this one left. The audit then said good beside an old handle.

**Cost.** Beside a daemon that is held up, a relaunched guest may start 1 s later.

## What is left

Under an agent that is not root, the guest is unknown until it boots or `PATH.old-*` is deleted, in two cases.

- Its region was deleted while no daemon ran. No name or descriptor then leads to any of its old files, and the agent cannot read root's processes. So an idle application of root's and no application leave the same traces, and one of them forbids good.
- Its region was kept, and the daemon was held up for over 1.5 s. A lease says only whether there is another opener, and the daemon is one. Once the agent has the region, it is another. A longer wait would break the promise of 3 s.

**Tests.** Those that use `Relaunched`, in tests/events/test_old_handles.py, and `test_roots_agent_does_not_wait_for_its_search_once_the_daemon_knows`. The two cases that are left are expected to fail.
