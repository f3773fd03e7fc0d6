# A CPU quota can outlast the margin of a guest that has only just entered SYNCED

**Found by** CI, in the live test of full hosts: 24 busy guests on 4 cores, each limited to a tenth of a core.

**How it showed.** One guest had one dropout, which the checker judged unavoidable. Every promise held. That run's report was not kept, so we do not know when the dropout came, and the cause below is inferred.

**What we measured.** No dropout came in 36 more runs of that scenario, in 106 boots, or in 20 runs with seven pauses each. But the SYNCED bound passed 700 ns in four of them, and once reached 925 ns.
Each of those came within 0.35 s of entering SYNCED after a boot or a pause.

**Likely cause.** A guest enters with a margin of 200 ms, or of up to 400 ms if it has seen gaps. A quota stops it for up to 300 ms, and one unanswered round adds 100 ms. The guest that reached 925 ns had entered before its quota first bit. 0.4.0 enters by the same rule.

**Tried, and failed.** Entering at once only with a margin of 400 ms, whatever gaps were seen. On an idle host SYNCED then took about 450 ms, and 17 tests hold that to 250 to 310 ms. It would not have covered the longest gaps either.

**Fixed.** A guest that is kept waiting at all, or was before a pause, now enters only with 400 ms and half its longest gap. [The trials](../crowds.md#the-margin-to-enter-with) have the rules that lost.
A guest that shows no sign of a busy host before its first long stop still enters with 200 ms. We did not see that in any trace of a quota. The dropout itself never came again, with the old rule or the new, so the evidence is the margins and virtual time.

**Tests.** `Entering.*`, in tests/servo/sync/gaps_test.cpp; two of them fail with the old rule. The quota cases of tests/sim/live/test_full_hosts_long.py run it live.
