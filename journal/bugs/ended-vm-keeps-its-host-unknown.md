# A host stays unknown after a VM with a deleted region has ended

**Found by** the tester of the operator's tools. It came with [the roll's doubt](host-is-good-beside-a-vm-with-no-region.md).

**How it shows.** A running VM's region is deleted, a daemon that is not root is restarted, and the VM is shut down. The host's audit stayed unknown while the doctor said healthy. The one cure, `mark --all`, gave every guest a dropout.

**What was closed.** Root's `status` and `doctor` already searched for the holders of a lost region. They now strike it off the record if nobody has it, and the daemon's doubt ends within 5 s.

The libvirt hook now makes the same search as a VM ends, if the record lists a lost region. So the doubt ends by itself for every VM that libvirt launched.

**A limit** for any other VM, until root runs one of those commands. The daemon cannot read other users' processes. Asking for a lease through the region's second name, beside the folder, was built and run.
It failed, since root provisions a VM's region and so owns it, and the kernel gives a lease only to a file's owner. The packaged daemon has no capabilities.

No code of cotime's runs as root when such a VM ends. To the daemon, a file with no name that another user's process maps and one that nobody maps are the same, and the first forbids good.

**Tests.** Those that begin `test_the_doubt_ends_with`, in tests/daemon/test_guests_without_regions.py. The one for any other VM is expected to fail, and asserts that root's `status` ends the doubt.
