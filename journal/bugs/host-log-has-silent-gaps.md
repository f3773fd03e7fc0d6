# The host's log left out wrong stretches and lost events without a word

**Found by** the tester of the operator's tools, on the programs of 0.4.0.

**How it showed.** Of two wrong stretches between two looks, one was listed. Events that a full disk had cost were not mentioned by `cotime events`.

**Cause.** A report holds only the last wrong stretch, and gaps were counted only for dropouts that the daemon itself knew it had missed.

**Fix.** Dropouts and wrong stretches are numbered within a boot, so the command counts the gaps as it reads. That covers every way to lose one, in old logs too.

**Test.** `test_the_host_counts_what_is_missing_from_its_log`.
