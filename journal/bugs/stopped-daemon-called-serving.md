# The doctor calls a stopped daemon `serving`, and exits 0

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

With the daemon stopped by SIGSTOP and no guest, the link `daemon` was `ok` with "serving", and the doctor exited 0 with a warning about the missing guests. With one region it was BROKEN, and the exit code was 1. That is the state in which a host is checked before its VMs start.

## Cause

`survey_host` takes a daemon that holds its lock as serving if there are no regions, and then does not ask the kernel what the process is doing (src/tools/cli/survey.cpp).

## Fix

With no guest to show that it serves, the kernel is asked what the daemon does. One that is stopped or gets no CPU is not serving.

The test is in tests/tools/cli/test_operator_bugs.py.
