# An attachment is not recognised under other namespace prefixes

**Found by** the tester of virtual machines.

**How it showed.** An attached file was passed through Python's ElementTree, which writes `ns0:` and `ns1:`. The consent to new epochs was lost, `detach` left the device, and after a second `attach` QEMU refused to start with two of them.

**Cause.** pugixml knows no namespaces, and elements were matched by names such as `qemu:arg`.

**Fix.** Elements are matched by their namespace's URI and their local name, and additions use the document's own prefix. The hook looks for the URI.

**Test.** `test_an_attachment_is_known_under_any_namespace_prefixes`, in tests/packaging/test_attach_edits.py.
