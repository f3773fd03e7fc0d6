# A log that guests share says that events were lost

**Found by** the third tester of the operator's tools, on the programs after 0.4.0.

**The promise.** docs/reference/cli.md: the next event that is listed says how many are missing. Guests that are processes may share a state folder.

**How it showed.** Two such guests were marked in turn, three times each. `cotime events --state FOLDER` listed every event, and five lines ended as "(4 earlier events were lost)" does. With a folder each, none did.

**Cause.** `note_lost_events` compares each line's tally with the line before it, and expects 0 if that is of another boot. Without `--state` the other guests' lines are dropped first, but that needs a running agent.

**Fix.** Each line is compared with the last one of its own guest. `--json` names the guest of each line, and the text still does not.

**Test.** `test_a_log_that_guests_share_says_that_nothing_was_lost`, in tests/tools/cli/test_gaps_in_the_record.py.
