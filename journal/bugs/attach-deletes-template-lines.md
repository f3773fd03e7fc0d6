# `attach --xml` deletes a template's lines

**Found by** the tester of virtual machines.

**How it showed.** Five lines of Jinja that stood directly in `<devices>`, `<cpu>` and `<clock>` were gone from the file, and the command exited 0.

**Cause.** The whole document was written out anew. To indent those elements, all of their text was removed, and not only the white space.

**Fix.** The parsed document only says where things are. cotime's lines are spliced into the user's text, and cut out of it again (src/hypervisor/xml_text.cpp). Removing only white space would have cured this case, and still have changed quotes, line ends and character references.

**Test.** The drawn definitions in tests/packaging/test_attach_edits.py hold template lines, comments and CDATA.
