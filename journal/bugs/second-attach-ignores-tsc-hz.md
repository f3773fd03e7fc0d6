# A second `attach` ignores `--tsc-hz`

**Found by** the tester of the roll-out.

**How it showed.** A mistyped frequency was corrected by attaching again. The command exited 0, and the VM kept the wrong one.

**Cause.** A VM that comes from another host must keep its frequency, so the earlier one won over the host's default. The code could not tell that default from a flag that was given.

**Fix.** A given flag replaces a frequency that `attach` added. One that the user wrote stays, and the command says that the flag was not used.

**Where else.** `--carrier`, `--regions` and `--may-change-epoch` were replaced already.

**Test.** `test_a_given_frequency_replaces_attachs_own_but_not_the_users`, in tests/packaging/test_attach.py.
