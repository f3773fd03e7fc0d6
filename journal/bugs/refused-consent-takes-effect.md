# `cotime new-epoch` says that no consent stands, and the clock is then set back

**Found by** the third tester of the core, on the programs after 0.4.0.

**Promise.** The clock never steps back without consent. If `cotime new-epoch` exits 2, no consent stands.

**How it showed.** A guest waited for consent on a timescale that was 100 s behind, and its agent was stopped by `SIGSTOP`. After 5 s the command in the guest exited 2: "timed out; no consent stands, so run this again once the agent runs".
The agent went on 2 s later, and at once set the clock back by 100 s. By then the operator may have started the applications again. With no command, the clock ran on.

**Cause.** The kernel accepts the connection and keeps the request for a stopped agent. The command takes [every `Unreachable`](restart-forgets-a-consent.md) for a request that never arrived, and the agent carries one out though its client has gone.

By the code, `start_new_epoch` has the same mistake when only the timing thread hangs. It answers "the agent makes no rounds, so no consent stands", and leaves set the flag that the next round takes. That was not run.

**Fix.** The command first asks the agent for its status, and exits 2 if that fails, with no consent sent. Silence after the consent has been sent is exit code 3.
An agent whose timing thread hangs takes the flag back before it refuses. Dropping a request whose client has hung up was not built: the agent may be stopped just after that check, and 0.4.0's agent would not make it.

**Test.** `test_a_consent_that_is_said_not_to_stand_sets_no_clock_back`, in tests/clock/page/test_faults_together.py.
