# Root wrote into any file through a link in the folder of regions

**Found by** the tester of the guards.

**How it showed.** The sleep hook, `mark`, `provision --remove` and an agent of root's each changed a file of root's with mode 0600.

**Cause.** Entries were opened by name with links followed, and written with no look at what they were.

**Fix.** `regions::open_entry` takes only a plain file, follows no link, and refuses a second name of a file that is neither the folder's owner's nor cotime's. All later steps use its descriptor. Root also refuses to reach the folder by another user's link.

**Tests.** `test_root_writes_through_no_link_in_the_folder` and `test_root_follows_no_link_that_stands_for_the_folder`, in tests/daemon/test_lesser_users.py.
