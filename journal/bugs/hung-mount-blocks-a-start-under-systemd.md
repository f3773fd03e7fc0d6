# systemd cannot start a program while its state folder's server does not answer

Found by the tester of the operator's tools, by reading the units.

## How it showed

In an emulated VM, a FUSE file system with no server was mounted on /var/lib/cotime, and the agent was killed. The unit did not come back, so the guest holds over. An agent that is started by hand beside such a folder is SYNCED within 3 s.

## Cause

The sandbox is read-only but for a mount of the state folder. systemd looks at that folder to make the mount, before the program runs.

## Fix

`ReadWritePaths=` names [a link that is made only if the folder answers](failed-disk-blocks-a-start-under-systemd.md), but the command that makes it waited for that answer itself. packaging/systemd/state-folder now asks in the background, by `statfs`, which no cache answers. After half a second it lets the program start with nothing to write to. It stays behind, and restarts the unit when the answer has come.

The start after such an answer does not ask again, so a folder that is always slow is used too, after one restart. A probe that only lacks a CPU is waited for.
A link from the last start would hang systemd before the script runs, so it is [deleted first](disk-that-fails-during-a-start-blocks-the-next.md). A server that falls silent between the answer and the making of the sandbox costs that one try, which times out after 10 s.

The sandbox is as it was. Letting it write all of /var/lib, with Landlock to confine the disk threads, was weighed and is not needed.

The tests are `test_the_agents_unit_restarts_it_while_its_folders_server_is_gone` and `test_a_unit_starts_beside_a_silent_server_and_uses_the_folder_afterwards`, in tests/packaging/test_unit_bugs.py. They use FUSE. NFS has not been tried.
