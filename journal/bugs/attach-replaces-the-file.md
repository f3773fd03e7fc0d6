# `attach --xml` drops a file's access control list, and parts it from its other names

**Found by** the second tester of the operator's tools.

**How it showed.** A file of mode 0600 had one more user in its list. After `attach` that user could not read it, and the owning group could write it. A hard link kept the old text.

**Cause.** The file is replaced by a draft, which got only its owner and mode. With a list, the mode's group bits are the list's mask.

**Fix.** The draft gets every extended attribute, and loses any list that it inherited from the folder. If that fails, the file stays as it was.
A file with several names is refused, with the cause. We first wrote over such a file, but [a kill could tear it](killed-detach-tears-a-linked-file.md).

**Test.** `test_an_access_control_list_gives_the_same_rights_afterwards`, in tests/packaging/test_attach.py, and `test_a_file_with_two_names_is_refused_and_stays_as_it_was` in test_attach_edits.py.
