# A test's wait failed on a file that was not there yet

**Found by** the full CI.

**How it showed.** `test_a_guest_does_not_list_the_dropouts_of_one_with_the_same_state_folder` gave the note `last-page` 5 s to list two guests, but failed at its first look, with `FileNotFoundError`.

**Cause.** The agent writes that note in the background, once the calibration store has made the folder. The test's condition read it, and `wait_for` let the error through.

**Fix.** For every wait, a missing file means "not yet". The time limit is the same, and a file that is still missing then raises the same error. The other tests that use the note wait for it to exist.

**Test.** `tests/support/test_wait_for.py`.
