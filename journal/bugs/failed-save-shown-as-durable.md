# `calibration show` gives a failed save's record as durable, and it is lost with one disk

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

Version 2 was acknowledged. With the daemon dead, a save failed, and `show` rightly still gave version 2. After a restart of the agent it exited 0 with version 3, which only the guest's disk held. After the loss of that one disk it gave version 2 again, so the next save uses number 3 a second time. Without the restart, `show` never gave version 3.

## Cause

`Reconciler::reconcile` calls `prefer` for a newer record on the guest's own disk, and that sets `durable_` as well as `newest_` (src/storage/store/reconciler.cpp). The receipt in the region shows that the host lacks the record.

## Fix

A starting agent reads the offer that its predecessor left in the region. That tells a draft from a durable record, and a draft is shown only once both copies have it. With a new region there is no such offer, but then `show` waits for the daemon, which takes the draft.

The test is in tests/storage/store/test_state_folders.py.
