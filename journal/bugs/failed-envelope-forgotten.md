# A wider setting erased the record of a failed envelope

**Found by** the tester of the core, on the programs of 0.4.0.

**How it showed.** A step widened the envelope from 0.25 to 1 ppm. After restarts with 20 and then 0.25, the agent assumed 0.25 again.

**Cause.** A failure was known only by the envelope in force being wider than the declared one.

**Fix.** The widened values have a record of their own, beside the evidence. The evidence keeps its layout, so an upgrade costs no dropout.

**Test.** `Assumptions.AWiderSettingDoesNotEraseTheRecordOfAFailedEnvelope`, in tests/servo/sync/assumptions_test.cpp.
