# Do the tests of lost data catch the bugs that they were written for?

Testers found 27 ways in which the programs at 5f774ca lost something that had been confirmed. Each fix came with a test, but nobody had run those tests on that commit. A test that passes there guards nothing.

## Method

The Python tests ran unchanged, with `COTIME_PREFIX` at a build of 5f774ca.

The C++ tests were taken as they stood in the commit of each fix, and built in the tree of 5f774ca. Nothing in its `src` was changed. Five interfaces were new, so the tests called the old ones:

| the test calls | at 5f774ca |
|---|---|
| `Machine`, with a ledger and dated drafts | That commit's own `Machine`, with a different value in each draft |
| `SyncReport::to_store` | `calibration`, which is what was stored then |
| `IncidentWatch::region_gone` with the last report | Without it |
| `StatusChanges` with the earlier agent's report | Without it |
| `Statistics::note_utc` | Left out |

For the last three, the missing input was itself the bug. So those runs show only that the test notices when the input is not used.

## Result

Every bug has a test that fails there, at one of its checks.

| what was lost | test |
|---|---|
| [An acknowledged save, to a failed one](../bugs/acknowledged-save-rolled-back.md) | `FailedSaves.DoNotOutrankOneThatWasAcknowledged...` |
| [A newer copy, restored in mid-run](../bugs/restored-copy-overwritten.md) | `History.ANewerCopyThatIsRestoredInMidRunWins` |
| [A backup's displaced records](../bugs/restore-erases-displaced-records.md) | `History.ARestoreInMidRunKeeps...` |
| [A returning owner's record](../bugs/returning-owner-has-no-record.md) | `History.AnOwnerThatReturnsFinds...` |
| [The record for this host](../bugs/record-for-this-host-unused.md) | `History.TheRecordForThisHostIsRepaired...` |
| An acknowledged record, in drawn histories | `DrawnHistories.NeverLoseOutrankOrDeny...` |
| The asymmetry, at [a restart](../bugs/restart-loses-the-asymmetry.md) and at [boots](../bugs/boots-wear-down-the-asymmetry.md) | `StoredValues.RestartsKeepWhatWasLearned`, `.BootsOnAnUnchangedPath...` |
| [A record beside an unreadable copy](../bugs/show-denies-an-unreadable-record.md) | `Services.NoRecordIsDeniedWhileACopyCannotBeRead` |
| [Edits after an attach](../bugs/attach-drops-later-edits.md) | `test_so_are_later_edits_of_its_cell_and_room_kept` |
| [Template lines](../bugs/attach-deletes-template-lines.md) | `test_attach_an_edit_attach_and_detach...`, which compares every byte |
| [An encoding](../bugs/attach-garbles-other-encodings.md), [other prefixes](../bugs/attach-misses-other-prefixes.md), [a valid clock](../bugs/added-clock-fails-the-schema.md) | One each in test_attach_edits.py |
| [A file that begins with zeros](../bugs/agent-mistakes-what-is-at-its-path.md) | `Damage.AnotherFileThatBeginsWithZerosIsKept` |
| [A file that took a standard descriptor](../bugs/log-goes-into-a-region.md) | `test_closed_standard_descriptors...` |
| [Wrong stretches, and lines that a full disk refused, in the host's log](../bugs/host-log-has-silent-gaps.md) | `test_the_host_counts_what_is_missing_from_its_log` |
| [What a first round finds](../bugs/first-round-is-not-logged.md) | `StatusChangesTest.ANewAgentLogs...` |
| [A fault before a stop](../bugs/fault-before-a-stop-vanishes.md) | `IncidentWatchTest.AFaultJustBeforeAStop...` |
| [A pause on a new timescale](../bugs/pause-missing-on-a-new-timescale.md) | `StatisticsTest.APauseStaysInItsDropout...` |
| [An outage under a marker](../bugs/marker-makes-an-outage-planned.md) | `StatisticsTest.AMarkerDoesNotExcuse...` |
| Events [at a stop](../bugs/stop-loses-the-last-events.md), [at a restart](../bugs/waiting-events-lost-at-a-restart.md) and [beside a stray folder](../bugs/stray-folder-fails-events.md) | One each in test_event_logs.py |
| "Each event once", [after a full disk](../bugs/event-logged-twice.md) and [an upgrade](../bugs/lost-page-listed-twice.md) | `EventFiles.ABatchThatWasWrittenAgain...`, `IncidentWatchTest.ACauseThatAnOlderDaemon...` |
| [Most of a capture](../bugs/capture-drops-its-tail.md) | `test_a_reader_that_starts_late_gets_the_whole_second` |
