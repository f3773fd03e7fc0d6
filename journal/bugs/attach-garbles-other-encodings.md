# `attach --xml` writes UTF-8 under another encoding's declaration

**Found by** the tester of virtual machines.

**How it showed.** A file that declared us-ascii, with an accent as `&#252;`, was no longer well-formed. One in windows-1252 read as other text.

**Cause.** pugixml calls every encoding that it does not know UTF-8. So the declaration stayed, while references were written out as UTF-8.

**Fix.** A file is converted from the encoding that it declares, and no longer declares that. References stay as they were typed. A file that is not in its encoding is refused, and left alone.

**Test.** `test_a_file_means_the_same_in_any_encoding` and `test_a_file_that_is_not_in_its_encoding_is_refused`, in tests/packaging/test_attach_edits.py.
