# `attach --xml` drops a file's access control list

**Found by** the second tester of the operator's tools.

**How it showed.** A file of mode 0600 had one more user in its list. After `attach` that user could not read it, and the owning group could write it.

**Cause.** The file is replaced by a draft, which got only its owner and mode. With a list, the mode's group bits are the list's mask.

**Fix.** The draft gets every extended attribute, and loses any list that it inherited from the folder. If that fails, the file stays as it was.
Writing into the file itself would keep hard links too, but a full disk or a crash could then leave half a definition.

**Test.** `test_an_access_control_list_gives_the_same_rights_afterwards`, in tests/packaging/test_attach.py.
