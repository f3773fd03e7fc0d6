# `attach --xml` drops a file's ACL, and parts it from its other names

**Found by** the second tester of the operator's tools, on the programs after 0.4.0.

**How it showed.** A definition had mode 0600 and an ACL that let one more user read and write it. After `cotime attach --xml` that user could not read it, and the file's group, which had had no rights, could write it.
A hard link was parted from it. docs/virtual-machines.md says that the file is rewritten in place.

**Cause.** `write_definition` renames a new file over the old, and copies only the owner and the mode. With an ACL, the mode's group bits are the mask.

**Open.** Copy the extended attributes to the draft. Write a file that has several names in place, or refuse it.

**Test.** `test_a_file_is_rewritten_in_place`, in tests/packaging/test_attach_edits.py. It shows the link alone.
