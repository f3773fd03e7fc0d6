# A stray folder among the host's logs made `cotime events` fail

**Found by** the tester of the operator's tools, on the programs of 0.4.0.

**How it showed.** A copy of one guest's folder under a name such as `guest-press~` ended the command for all.

**Cause.** Its name was taken for a guest's, and refused later.

**Fix.** Only a valid name is a guest.

**Test.** `test_a_stray_folder_among_the_logs_is_passed_over`.
