# `mark` and `status` can take 25 s while deleted regions are held

**Found by** [a soak](../reviews/soak.md), in two seeds. **Open.**

**How it shows.** On a busy host, dozens of commands ran at once while a deleted region was still mapped. Each took up to 25 s, which would hold up a move.

**Cause.** Each command then searches all processes, and `status` is such a holder itself. One held region takes a lone `mark` from 0.03 s to 0.3 s. That the rest comes from their number on busy cores is inferred, and was not traced.

**What is left to try.** A command could ask the daemon, which knows from a lease whether anybody has the file. Nothing was built.

**Test.** None. The time depends on the machine and on all that it runs.
