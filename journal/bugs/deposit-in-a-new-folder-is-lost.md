# A power cut could lose a deposit, and one that could not be read passed for none

Found by the fixer of the store, with the first test that cuts the power around deposits, and by reading.

## How it showed

A save was acknowledged as a deposit, in a folder whose own name nobody had flushed. The simulated cut took the folder away. That happens after a restore by `cp`, or if the folder's maker is paused before its flush. Cuts at every other step of making a deposit, and of taking it in, lost nothing.

A deposit that could not be opened or read was skipped in silence, so `show` could deny its record.

## Cause

`make_deposit` flushed the folder, but not the one above, as the database's flush does. `find_deposits` took any failure for a file that had just been taken in.

## Fix

Both use one flush. Only a missing deposit is skipped, and any other failure makes the disk `failing`.

The tests are in tests/storage/store/deposit_power.cpp, and `ADepositThatCannotBeOpenedIsNotTakenForNone` in tests/storage/store/local_store_test.cpp.
