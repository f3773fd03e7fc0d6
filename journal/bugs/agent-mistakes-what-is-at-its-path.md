# The agent replaced a stranger's file, and did not mend its own

**Found by** the tester of the guards.

**How it showed.** A `clock` setting that named a disk image replaced the image. And a page whose first bytes were written over was never made again, with nothing logged.

**Cause.** Any file that began with 16 zeros passed for what is left of a page, and any magic but 0 for a whole page.

**Fix.** A file with no magic is replaced only if it is all zeros and no larger than a page, or is the agent's own by its inode. The agent compares the whole header with its own copy.

**Tests.** `Damage.AnotherFileThatBeginsWithZerosIsKept` and `Damage.APageWhoseStartIsWrittenOverIsMadeAgain`.
