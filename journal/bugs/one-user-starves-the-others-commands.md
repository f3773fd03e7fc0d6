# One user could starve other users' commands

Found by the tester of the operator's tools, by reading.

## How it showed

One user connected to `CLOCK.sock` in a loop. `cotime status` then failed for every other user but root.

## Cause

Connections were taken 4 ms apart from one queue of 4,096, which the loop kept full. The tool gave up at a full queue.

## Fix

The queue is short, and is fetched in batches and sorted by user. Users take turns, and one may have only half of the connections. The tool waits for a place in the queue.

Fetching 32 connections every 4 ms let a flood keep the agent 25% busy, which failed the test of that. Now a full batch of 16 is followed by 12 ms of rest.

The tests are in tests/common/control/test_sockets.py.
