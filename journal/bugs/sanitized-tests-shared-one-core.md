# Under the sanitizers, tests ran their real-time loops on one core

**Found by** a second full run of CI. **Fixed.**

**How it showed.** `Rescue.DoesNotLiftAThreadOverControllersIfItGetsItsCoreWithoutThat` counted 10 lifts, where it allows 9.

**Cause.** `scripts/test` gives each test cores of its own, but `scripts/sanitize` did not. So every shard took the machine's last core. With the guest's and the host's shards on one core, the test failed in 13 runs of 24.
We infer that their real-time loops starved the thread, so that the rescuer was right to lift it. We did not trace which loop.

**Fix.** `scripts/sanitize` deals out the cores too. The test is unchanged, and passed 64 runs of 64 on cores of its own.
