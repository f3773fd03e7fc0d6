# `cotime events --until` leaves out dropouts from before that time

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

A dropout began at 04:38:00.933917927. With `--until` a millisecond later, the command listed nothing; with a second later, it listed the dropout. So pasting a line's own time gives "No dropouts."

## Cause

`parse_moment` deletes the decimals (src/tools/cli/period.cpp), which moves the end of the period back by up to a second.

## Fix

Decimals are kept. As the end of a period, a time takes in all of its last decimal, since that is how the list prints it.

The test is in tests/tools/cli/test_operator_bugs.py.
