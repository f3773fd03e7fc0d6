# `qualify` passes a guest whose daemon or agent was dead for most of the watch

**Found by** the tester of the operator's tools.

**How it showed.** Either was dead for 4 s of 6. The check `clock` passed, and a warning blamed the CPUs.

**Cause.** [An earlier fix](qualify-passes-what-it-did-not-see.md) asked only at the end of the watch, by when a successor ran.

**Fix.** Each glance notes the daemon's process and the agent's id, and any change fails `clock`. The warning about scheduling can still stand beside that failure.

**Where else.** In a guest, a lost agent already ended the watch. A daemon that stops serving for a while now fails it too.

**What the fix missed.** Its tester stopped either program for those 4 s, and the same process came back. Now `clock` also fails if an exchange was over 0.4 s late, whatever the cause.
In a guest the tool's own look waits for a hung agent, and so never sees it late. It counts the rounds between two reports, which also keeps a tool that was itself held up from blaming the guest.
A guest that was not SYNCED again after the tool's pause could pass too, and no longer does.

That tester also noted that the tool runs on CPUs outside its affinity. That is [meant](qualify-skips-isolated-cores.md), and the guide says so. A cpuset does keep it off.

**Tests.** Those in tests/tools/qualify/test_verdicts.py, and `ALookThatWaitedFailsOnlyIfTheAgentMissedItsRoundsMeanwhile`.

**Cost.** A host that keeps either program from a CPU for over 0.4 s fails, where it got a warning.
