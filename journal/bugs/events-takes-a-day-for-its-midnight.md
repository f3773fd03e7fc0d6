# `cotime events` denied the dropouts of a day that was asked for by its date

**Found by** the tester of the operator's tools.

**How it showed.** On a day with two dropouts, `--at 2027-01-07` and `--since 2027-01-07 --until 2027-01-07` each said "No dropouts." So did `--until 21:35` for one at 21:35:23.

**Cause.** A date meant its first moment, and so did a minute or a second. [An earlier fix](until-drops-its-decimals.md) let an end take in its last decimal, but only if it had one. A guest's log prints none.

**Fix.** As an end, every time takes in all of its last unit. `--at` with a date reaches to the end of that day.

**Tests.** `Period.AnEndTakesInAllOfItsDayOrMinuteOrSecond`, and `test_a_date_stands_for_its_whole_day` in tests/tools/cli/test_operator_bugs.py.
