# A `detach --xml` that is killed leaves a file with a hard link torn

**Found by** the second tester of the VMs. It came with [the fix for hard links](attach-replaces-the-file.md), and was never released.

**The promise.** `detach` is safe to repeat.

**How it showed.** `SIGTERM` was sent at each write, flush, truncation, rename and deletion in turn. With one name the file always held the old text or the new. With two, a signal during the second write left the new text followed by the end of the old, under both names.
A second `detach` then exits 2, since that is not XML. The new text is in a draft beside the file, which nothing names. The window is the few microseconds between two system calls.

**Cause.** `write_over` writes the shorter text, and only then truncates the file.

**Fix.** `write_over` is gone, and a file with another hard link is refused with the cause. Padding the text to the old length, with signals blocked, was not tried: a power cut could still tear a file of several blocks.

**Test.** `test_a_killed_detach_leaves_a_whole_definition_in_a_file_with_two_names`, in tests/packaging/test_attach_edits.py.
