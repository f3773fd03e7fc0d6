# A slew of the reference was served as sound, and saved as each guest's frequency

**Found by** the tester of the core.

**How it showed.** With a limit of 1 ppm, guests were SYNCED 0.35 s into a slew of 3,000 ppm, and 17 µs wrong at its end. Their stored 30 ppm became -2,961.

**Cause.** After a trouble the watch forgot the rate, and took any steady one after 200 ms.

**Fix.** It remembers the rates that it last served, and waits for one of them, or for 10 s of a new one. A lasting change of rate now costs those 10 s. A longer slew cannot be told from such a change, and is still served and saved. So the next automatic save after any disruption comes within 8 s, and no longer up to 10 minutes.

**Test.** `test_a_reference_is_not_served_in_the_middle_of_a_slew_that_breaks_its_limit` in tests/utc/test_steered_references.py, and `AutomaticSaves.ComeSoonAfterADisruption`.
