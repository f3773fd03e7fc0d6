# A restarted agent dropped the learned asymmetry, and saved worse values over the acknowledged ones

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

On an own oscillator, with 0.9 µs added one way, 347 ns and +46 ppb were acknowledged. After a restart 172 ns and +653 ppb were stored. Of 20 restarts, 11 lost two thirds of the asymmetry, and all stored a frequency over 500 ppb off.

## Cause

A resumed agent started its filter from the middle of the proved frequency, guessed the asymmetry from one block, and was due to save at once.

## Fix

It takes frequency and asymmetry from its predecessor's last report in the region, if that is of the page's epoch. The page's layout stays as it is, and a report of 0.4.0 serves too. The values are only the estimate's, so a wrong report cannot narrow a bound.

The tests are in tests/servo/sync/stored_values_test.cpp.
