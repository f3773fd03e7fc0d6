# A frequency was stored that the counter never had

Found by the soak (soak.md). It was seen twice there, and neither run was reproduced.

## How it showed

The simulator's judge found a stored frequency outside the counter's range.

## Cause

By reading: a save by command accepted a second of evidence however wide the proved frequency was, and delay that comes or goes can tilt so young an estimate by all that the proof leaves open.

## Fix

Outside SYNCED, a save needs the frequency proved to 10 ppm, plus twice the steering limit. Otherwise it saves the stored values again.

The test is `DelayThatComesAndGoes...` in tests/servo/sync/stored_values_test.cpp. With that condition taken out it fails on either oscillator: a counter that is 50 ppm fast would be stored as 78.5 ppm (seed 353) and as 39.9 ppm (seed 13).
