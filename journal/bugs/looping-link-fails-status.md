# One link that leads to itself in the folder of regions makes `status` and `doctor` fail for every guest

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

With `guest-x` a link to itself, `status`, `doctor` and `mark --all` each exited 3 with "Too many levels of symbolic links", and printed no JSON. The healthy guest was marked. With a link that dangles, all three answered, and the entry had a row of its own.

## Cause

`try_mapping` calls the throwing `fs::exists` before its `try` (src/tools/cli/survey.cpp). `mark` meets the same error again in `void_earlier_regions`, outside its loop over the guests, so that step ends early.

## Fix

No link in the folder is followed, so such an entry is an `unusable` row like any other that is not a plain file.

## Tests

`test_a_link_to_itself_spoils_only_its_own_row`, in tests/tools/cli/test_operator_bugs.py. `test_a_link_that_leads_nowhere_spoils_no_other_guests_status`, in tests/daemon/test_lesser_users.py.
