# `calibration show` said that nothing was saved when one copy was empty and the other could not be read

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

It exited 1 while the acknowledged record was whole on the host's disk, in files that the daemon could not open.

## Cause

A store that could not be read counted as heard and empty.

## Fix

With no record and a failing disk, `show` exits 3 and names the disk. Nor does `save` then fall back on the stored values.

The test is in tests/storage/store/services_test.cpp.
