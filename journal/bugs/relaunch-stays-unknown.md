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

**Tried** for the second: an agent that gets no answer [takes a new region](../../experiments/witnesses/new-region.patch), so that the daemon can still ask about the old one later. Each case was run three times, beside a stopped daemon, and gave the same answer each time.

| the old region | as it is | duly removed | only deleted |
|---|---|---|---|
| nobody has it | unknown | good | good |
| it is held | unknown | **good, which is false** | unknown |
| it is held, and the state folder is lost | unknown | **good, which is false** | **good, which is false** |

The region's claim is the one witness of this boot that needs no disk, and a new region lacks it. To ask the state folder first would put a disk that may hang before the clock's start, and to copy the claim would need a new mechanism for handing a region over.
It would also delete, on a guess, the file through which a marker reaches any application that is left. An unknown that the operator can end is better than either, so this stays as a limit.

**Tests.** Those that use `Relaunched`, in tests/storage/events/test_old_handles.py, and `test_roots_agent_does_not_wait_for_its_search_once_the_daemon_knows`. The two cases that are left are expected to fail. They assert that the cause is `old_page`, and that deleting `PATH.old-*` ends it. `test_a_relaunch_beside_a_late_daemon_is_not_good_while_the_region_is_held` has the controls.
