# `cotime new-epoch` in a guest threw the consent away while the daemon was down

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

It exited 1 with "this guest is not waiting for a new epoch", and the guest stayed in HOLDOVER after the daemon's return.

## Cause

A wait that timed out was taken for the answer "no".

## Fix

The agent notes the consent, and the command exits 3. The next round that has evidence uses the consent if it needs it, and otherwise forgets it.

The test is `test_consent_that_is_given_while_the_daemon_is_down_stands` in tests/tools/cli/test_status.py.
