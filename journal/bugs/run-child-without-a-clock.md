# A child that started while the agent was down was never signalled

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run --on-untrusted`, it fired 6,000 ticks out of phase, of which 4,000 had no bound.

**Cause.** It opened the clock once. With none, it had no loops to tell.

**Fix.** Its loops count as untrusted, so it is signalled. It tries to open the clock again while the command finds that trusted, unless it has since set a seccomp filter.

**Cost.** Those tries allocate, within a loop that is off the schedule. They take a hundredth of its time at most.

**Test.** `test_a_child_that_starts_with_no_clock_is_told_and_joins_the_schedule_later`, in tests/library/run/test_lost_trust.py.
