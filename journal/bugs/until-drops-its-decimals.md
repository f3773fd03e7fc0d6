# `cotime events --until` leaves out dropouts from before that time

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

A dropout began at 04:38:00.933917927. With `--until` a millisecond later, the command listed nothing; with a second later, it listed the dropout. So pasting a line's own time gives "No dropouts."

## Cause

`parse_moment` deletes the decimals (src/cli/period.cpp), which moves the end of the period back by up to a second.

## Open

The suggested fix, which is untried: keep the decimals, and let `--until` include the whole of its last digit.

The test is marked `until-drops-its-decimals` in tests/cli/test_operator_bugs.py.
