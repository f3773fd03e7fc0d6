# `cotime qualify --vm` can leave its VM paused

**Found by** the tester of virtual machines.

**How it showed.** A hang-up of the terminal during the pause of 2 s left the VM paused for good. So did a restart of libvirtd.

**Cause.** The tool caught only SIGINT and SIGTERM, and it tried the resume once, on its old connection.

**Fix.** A process of its own, in a session of its own, makes the pause and the resume (src/tools/qualify/pause.cpp). It connects afresh and keeps trying for an hour. Blocking more signals was the other option, which does nothing against SIGKILL or SIGSTOP. The cost is that a `--pause` or `--resume` command has no terminal to ask for a password on.

**Test.** `test_nor_does_any_other_signal_to_the_tools_group`, in tests/tools/qualify/test_pause.py. tests/packaging/test_operator.py restarts libvirtd during the pause.
