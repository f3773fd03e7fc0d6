# A region that is written over with zeros leaves no trace

**Found by** a tester of the fixes. Release 0.6.0 has it too. **Open.**

**How it shows.** Zeros are written once over the region of a process guest that was never marked, while agent and daemon run. In 4 to 8 guests of 16, a member read HOLDOVER for up to 109 ms, the log stayed empty, and `cotime audit` said good. No bound was false.

**Cause.** The daemon mends the signal before the agent's next round. A signal that has had no marker or alarm is then just what it was, so the agent sees no change.

**Tried.** With experiments/lost_files/zeros.patch, a member that misses the signal tells the agent, as it does of [a lost name](file-that-is-put-back-is-audited-good.md). The test below then passes.
It is left out because it has not been run against the live tests. Where the agent sees the loss too, it could book the dropout twice or under another cause. It also does nothing for observers.

**Left to try.** The daemon raises a warning whenever it mends a signal. That covers observers, but needs to tell a blank new region from an overwritten one, and a cause that does not blame the reference.

**Test.** `PutBack.AndOfZerosThatTheDaemonHasMended` is expected to fail.
