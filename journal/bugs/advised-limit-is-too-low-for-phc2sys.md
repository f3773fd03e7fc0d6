# The manual's steering limit of 1 ppm was too low for phc2sys

**Found by** the tester of outside software.

**How it showed.** With phc2sys's servo on a card that is read with 800 ns of noise, TAI was never SYNCED. No bound was wrong.

**Cause.** phc2sys moves the rate by 0.7 ppm for each microsecond that it reads, and has no limit of its own.

**Fix.** The manual and the doctor advise twice the spread of `freq` in its log, or 10 ppm. With 10, the same case was always SYNCED.

**Cost.** 10 ppm add about 100 ns to the bound.

**Test.** None, since only advice changed. The tester's script reads the figure from the guide.
