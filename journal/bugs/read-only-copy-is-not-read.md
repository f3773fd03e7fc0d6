# A calibration on a read-only disk was never read

**Found by** the tester of the operator's tools.

**How it showed.** The guest started from the host's older record, and called its own copy missing. The daemon did likewise.

**Cause.** The first read opened the database for writing, and its failure left an empty ledger.

**Fix.** Where the files may only be read, the database and its log are read each alone, as they already were to find restored backups. A copy that could not be read is called unreadable.

**Test.** tests/storage/store/test_read_only.py.
