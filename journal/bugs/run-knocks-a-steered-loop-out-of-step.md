# `cotime run` knocked an EtherCAT master out of step

**Found by** a tester, with a model of an EtherCAT master that follows its drives' distributed clock.

**How it showed.** The master moves each 1 ms deadline by some nanoseconds. Now and then its frames lost the drives' phase by hundreds of microseconds. The loop never stayed on the schedule, and the report asked for absolute sleeps or a free CPU, which it had.

**Cause.** Two equal steps made a loop. A servo has those whenever its correction is 0 twice running. The program's clock was then stepped to put that loop on a tick, and the servo pulled it off again.

**Fix.** A loop that corrects its deadlines [is recognized and left alone](../steered-loops.md), and nothing steps that run's clock again. The report and the guide say so.

**Test.** tests/library/run/steered_loops_test.cpp, and `test_a_loop_that_follows_another_clock_is_left_alone_and_the_report_says_why`, in tests/library/run/test_alignment.py.
