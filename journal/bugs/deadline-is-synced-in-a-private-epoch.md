# A deadline from UTC was SYNCED in a private epoch

**Found by** a tester of the clients, from an earlier tester's lead.

**Promise.** Two times of one epoch can be compared, and a SYNCED one is within 1 µs.

**How it showed.** The agent was killed and the page cut short, so the handle took a private epoch. The daemon was then restarted on the reference `tai`.
`cotime_from_utc` of a moment 5 ms past gave SYNCED, within 184 ns, in that epoch. The handle's own reading, in the same epoch, was 57 years lower.
With the daemon left alone the time was right, but `cotime_to_utc` refused that very result with `-ESTALE`.

**Cause.** A private epoch names no timescale. Its readings are let past the check for one, since they have no bound, and so get none in UTC.
The other direction used the same check, but its bound is the translation's alone. Only moments up to 20 ms after the daemon's last look were affected, since a clock with no bound predicts nothing.

**Fix.** The result has a bound only if its epoch names the translation's timescale. `-ESTALE` would also be true, but the two directions would then differ.

**Cost.** A handle in a private epoch gets no bound for a past moment, even if the timescale has not changed.

**Test.** `Api.APrivateEpochGetsNoBoundInEitherDirection`, in tests/daemon/utc/api_test.cpp.
