# The doctor blamed scheduling for a leap of the counter

**Found by** trying a public report against another hypervisor on the programs.

**How it showed.** A guest resumed with its counter 236 s ahead, which was put right and marked a few milliseconds later. The guest then waited for consent. `cotime doctor` said that the agent got no CPU, and did not name `cotime new-epoch`.
It took a round with no exchange during the leap: with one, the advice was right.

**Cause.** To the agent the leap looked like 236 s without a round, so the dropout began as `agent_held_up`. The doctor took an ongoing dropout's first cause for the present one, and that finding hid the later ones.

**Fix.** If such a dropout goes on while the guest waits for consent, the doctor takes its cause to be the lead.

A single handle may also stand ahead of a sound clock. No tool can see that, since readers write nothing. In a guest, the doctor's line on applications now says what to do about it.

**Test.** `test_a_leap_that_is_marked_late_is_not_blamed_on_scheduling`, in tests/tools/cli/test_doctor.py.
