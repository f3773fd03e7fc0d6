# A slew of the reference was served as sound, and saved as each guest's frequency

**Found by** the tester of the core.

**How it showed.** With a limit of 1 ppm, guests were SYNCED 0.35 s into a slew of 3,000 ppm, and 17 µs wrong at its end. Their stored 30 ppm became -2,961.

**Cause.** After a trouble the watch forgot the rate, and took any steady one after 200 ms.

**Fix.** A rate that is over 500 ppm off, and further off than the last that was served, must last 10 s. A slower or longer slew cannot be told from a lasting correction, and is still served and saved.
At first any new rate had to wait. A daemon that started during a slew then refused the true rate for 10 s, as a second tester found.
To limit the rest, the next automatic save after any disruption comes within 8 s, and no longer up to 10 minutes.

**Test.** `test_a_reference_is_not_served_in_the_middle_of_a_slew_that_breaks_its_limit` in tests/utc/test_steered_references.py, and `AutomaticSaves.ComeSoonAfterADisruption`.
