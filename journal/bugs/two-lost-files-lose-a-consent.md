# A consent is lost with the page and the region

**Found by** the second tester of the fixes to consent, in 2 of some 100 outages with drawn faults.

**Promise.** If `cotime new-epoch` exits 3, the consent takes effect when the daemon answers.

**How it showed.** In an outage, the command exited 3. The page and the region were then deleted while no agent ran. When the daemon returned, the guest waited for consent.
The two losses need not come together. After the first, a new page is only a draft until the daemon answers, so the region holds the only copy.

**Cause.** The consent was kept in just those two files, though `PATH.last` keeps the new clock ahead without them.

**Fix.** `PATH.last` holds a third copy, which is marked as spent before the consent is used, as [the region's is](lost-page-brings-back-a-spent-consent.md). A draft's `PATH.last` takes it over.
A stale copy could set the clock back twice. So it is ignored if the file is a copy, if its page has been handed over, or if 0.4.0's agent has written to it since. `PATH.lost` is never read for it. One that is put back under the same inode [still passes](file-put-back-brings-a-spent-consent.md).
A handover leaves the new file blank until that round's end, because a handover that failed would otherwise leave a copy that nobody keeps up.

**Still open.** The consent has no effect in these cases. Each errs on the side of order.

| case | why |
|---|---|
| The region is lost before the agent has read the host's consent | The host can reach no other file of the guest's |
| All three files are lost | Nothing is left of it. Nor is anything left of the clock, so only handles that stand ahead still need it |
| The agent dies in the microseconds before it uses the consent, and a new page is needed | Nothing that is left [tells that from a death just after](lost-page-brings-back-a-spent-consent.md) |
| Page and region are lost, and the agent died within a round of a handover, or as it made a draft | The new `PATH.last` is still blank |
| The page is lost, and the state disk does not answer the next agent within a second | The copies that are left [may be old ones](file-put-back-brings-a-spent-consent.md) |

**Tests.** `test_a_consent_outlasts_the_loss_of_the_page_and_the_region`, `test_a_file_that_is_put_back_brings_no_used_consent` and `test_no_consent_outlasts_the_old_agent_in_the_files_that_are_left`, in tests/packaging/test_mixed_consent.py, and `KeptConsents.OneOutlastsAHandoverAndThenTheLossOfBoth`.

**Narrowed by the [ceiling](../ceiling.md).** The page and the ceiling's file [each hold the consent](../consent.md#on-the-ceiling). Only the first two cases above are left, with two files in place of three.

**Closed** by giving a consent [a file of its own](../consent.md#a-file-of-its-own), on each side. See `test_a_consent_from_the_host_outlasts_a_region_that_no_agent_has_read` and `KeptConsents.OneOutlastsBothFilesAndThenReleasesTheHandles`.
