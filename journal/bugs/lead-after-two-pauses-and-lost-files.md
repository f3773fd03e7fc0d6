# After two pauses and two lost files in one outage, the clock stood 14 ms ahead

**Found by** the soak of the live tests, once in about 2,000 schedules (seed 818062148).

**How it shows.** The daemon dies in a frozen pause, and the regions are remounted. The page is cut in a second pause. At its marker the clock stands 12 to 14 ms further ahead than the simulator allows. It has no bound then, keeps order, and pays the lead back.
That part of the schedule showed it in one run of five on overloaded cores, and in none of five with release 0.4.0. One whole run also showed 3.1 ms, just after a region was cut with the daemon running.

**Likely cause.** Nothing ties the clock between the two markers, so the second allows 1% for all 0.8 s since the first pause began. The simulator allows that for the second pause alone. This is arithmetic on the schedule, and no run has confirmed it. The 3.1 ms are not traced.

**Open.** If that is the cause, the lead is one that order needs, and the check is too narrow.

**Test.** `test_two_pauses_with_lost_files_leave_no_more_than_the_allowed_lead`, in tests/sim/live/test_random_faults.py, is expected to fail now and then.
