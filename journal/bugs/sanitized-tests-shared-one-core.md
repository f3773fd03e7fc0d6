# Under the sanitizers, tests ran their real-time loops on one core

**Found by** a second full run of CI. **Fixed.**

**How it showed.** `Rescue.DoesNotLiftAThreadOverControllersIfItGetsItsCoreWithoutThat` counted 10 lifts, where it allows 9.

**Cause.** `scripts/test` gives each test cores of its own, but `scripts/sanitize` did not. So every shard took the machine's last core, and another shard's controller really starved the thread. The rescuer was right to lift it.

**Fix.** `scripts/sanitize` deals out the cores too. The test is unchanged, and passed 64 runs of 64 on cores of its own.
