# `cotime events` printed a log's control characters

**Found by** the tester of the guards, on the programs of 0.4.0.

**How it showed.** An escape sequence in a cause reached the operator's terminal.

**Cause.** Text from the file was printed as it was.

**Fix.** Every string from a log is escaped before it is laid out.

**Test.** `test_a_logs_text_cannot_drive_the_terminal`.
