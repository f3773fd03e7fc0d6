# `cotime sim --json` prints many lines

**Found by** the tester of the clients and connectors.

**How it showed.** It printed 210 lines for one guest. docs/reference/cli.md says that `--json` prints one line, as `cotime status` does.

**Cause.** `deliver` prints the same indented text that it writes to report.json.

**Fix.** It prints one line. report.json keeps its indentation.

**Test.** `test_json_is_one_line`, in tests/sim/live/test_output.py.
