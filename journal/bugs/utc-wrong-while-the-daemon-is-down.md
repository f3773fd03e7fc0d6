# With a steering limit declared, UTC stayed SYNCED and wrong after a step while the daemon was down

**Found by** the authors of the translations, who listed it in the manual as a limit.

**How it showed.** In the tests' model of a host, the daemon was stopped, and the system clock was stepped by 0.5 s. Translations stayed SYNCED for about a second, and kept a bound of microseconds until the daemon returned.

**Cause.** A declared limit was taken as a promise that the clock would not be stepped, for however long nobody looked. But a step is just what an operator or a time daemon does at a restart.

**Options.**

| option | verdict |
|---|---|
| The agent watches the host's clock | A guest cannot read it |
| A longer time without a look, such as the 400 ms that every guest rides out | Every millisecond of it is one in which UTC can be SYNCED and wrong |
| The same 20 ms as with no limit | Taken. It is one rule in place of two |

**Fix.** No reading translates with a bound if it lies more than 20 ms after the daemon's last look. A limit still bounds a deadline further ahead, but only while the last look is that young.

**Cost.** A restart of the daemon, or a stall of its lookout for over 20 ms, now takes UTC and TAI out of SYNCED for as long as it lasts. Before, they rode out about a second.

**Tests.** `Declared.AStepWhileTheDaemonIsSilentMisleadsForNoLongerThanAnyOther`. Two tests had asked for the old behaviour, and now ask for a bound only within 20 ms of a look.
