# systemd cannot start a program while its state folder's server does not answer

Found by the tester of the operator's tools, by reading the units.

## How it showed

In an emulated VM, a FUSE file system with no server was mounted on /var/lib/cotime, and the agent was killed. The unit did not come back, so the guest holds over. An agent that is started by hand beside such a folder is SYNCED within 3 s.

## Cause

The sandbox is read-only but for a mount of the state folder. systemd looks at that folder to make the mount, before the program runs.

## Open

Taking `StateDirectory=` out [cured a frozen disk](frozen-disk-hides-a-crash-from-systemd.md), but not this: `ReadWritePaths=` names the folder too. Naming only /var/lib would let the agent, which is root, write every package's state. Untried: do that, and have the disk threads confine themselves with Landlock, which also needs a rule for the threads that must not look at the folder.

The test is marked `hung-mount-blocks-a-start-under-systemd` in tests/packaging/test_unit_bugs.py.
