# `attach --all` moved a VM to the default folder of regions

**Found by** a tester of the operator's tools.

**How it showed.** A VM had been attached with `--regions`. `attach --all` exited 0, and from its next start the VM had a region that its daemon did not serve.

**Cause.** `--all` kept a VM's carrier and consent, but could not tell the default folder from one that was given.

**Fix.** It keeps the folder too, unless `--regions` is given.

**Test.** `test_all_leaves_a_vm_in_its_folder_of_regions_unless_it_is_given_one`, in tests/packaging/test_attach.py.
