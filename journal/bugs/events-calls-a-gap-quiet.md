# `cotime events` said "No dropouts." of a period whose lines were missing

**Found by** a tester of the operator's tools.

**How it showed.** A state folder was restored from a backup, and `cotime events` was asked about a dropout that had come after the backup. It printed "No dropouts." and exited 0. In a guest it printed nothing.
A period that the log had been rotated past gave the same answer. Without a period, the next line did say how many were missing.

**Cause.** That line was chosen by its own time, which lies after the gap.

**Fix.** A line that tells of missing ones stands for all the time since the line before it. So it is listed for any period in which they may lie.

**What it cannot show.** The numbers start again at each boot. If all of a boot's last lines are gone, no later line tells of them. [The record of watches](events-clears-time-that-nobody-watched.md) has since closed that, and has brought the exit code that lost here.

**Option that lost.** Exit code 3 for such a period. A guest that has been on another host has a gap too, and nothing is wrong then.

**Test.** `test_a_period_whose_lines_are_missing_is_not_called_quiet`, in tests/tools/cli/test_gaps_in_the_record.py.
