# Each boot took more off the stored asymmetry

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

With 1.6 µs added one way, boots of 10 s each stored 671, 572, 456, 357, 258 and 159 ns.

## Cause

Up to 250 ns of a stored value fades, since it may be out of date. The faded value was saved, and faded again.

## Fix

`Asymmetry` keeps the stored value apart from the one in use, and gives it up only when the round trip has moved as well, or is too short to hold it. Adding back only what had faded is not enough, since the value also follows a line that the fading has bent.

The tests are in tests/sync/stored_values_test.cpp.
