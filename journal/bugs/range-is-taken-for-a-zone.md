# A range of times was taken for a time in a zone

**Found by** the tester of stored data.

**How it showed.** `--since 06:00-14:00` asked about 20:00 UTC.

**Cause.** `strptime` takes offsets of up to 99 hours.

**Fix.** Only quarters of an hour from -12:00 to +14:00 are zones. `22:00-06:00` is a true one, so the command says on standard error how it has read it. Refusing that form would break `03:12-05:00`, which the manual has always allowed.

**Tests.** `Period.RefusesWhatIsNoTime`.
