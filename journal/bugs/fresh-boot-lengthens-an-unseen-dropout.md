# For 2 s after a boot, `events` gives a length to a dropout that ended unseen

**Found by** reading, beside [the fix for such dropouts](unseen-end-makes-synced-time-bad.md), and then shown on the real programs. **Open.**

**How it shows.** The daemon sees a dropout begin, and is killed or stopped. The guest recovers beside the standby, and later reboots. A `cotime events` within 2 s of its new SYNCED lists the dropout as lasting until then. By the code, `audit` can call that time bad too. Nothing is stored, and a later answer is right.

**Cause.** `incidents_of`, in src/storage/events/host_history.cpp, assumes that the daemon has watched up to any boot that is so fresh.

**Tried.** Asking the date of `last-seen` whether the daemon has looked lately mended it in 20 runs of 20. That has not been through the full tests, and is not in.

**No test yet.** The question must come within those 2 s, so an expected failure would hang on the machine's speed.
