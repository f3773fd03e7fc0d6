# Each boot took more off the stored asymmetry

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

With 1.6 µs added one way, boots of 10 s each stored 671, 572, 456, 357, 258 and 159 ns.

## Cause

Up to 250 ns of a stored value fades, since it may be out of date. The faded value was saved, and faded again.

## Fix

`Asymmetry` keeps the stored value apart from the one in use, and gives it up only when the round trip has moved as well, or is too short to hold it. Adding back only what had faded is not enough, since the value also follows a line that the fading has bent.

The tests are in tests/servo/sync/stored_values_test.cpp.

## On the real programs

Three runs of five boots each kept 962, 713 and 1,089 ns to the nanosecond.

In one earlier run, on a busy machine, the value fell from 711 to 265 ns within 12 s of being learned, with no boot. That run left no trace of its delays, and eight more did not repeat it. They did show how unsteady the relay that adds the delay is: its round trip moved between 1.1 and 2.8 µs, and the learned value between 568 and 1,060 ns. So the fall may have followed the path, but that is not proved.
