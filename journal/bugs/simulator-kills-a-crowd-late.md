# With 512 guests, the simulator's kills and power cuts land late

**Found by** the review of 0.8.0, in two runs of two.

**How it shows.** They land over 100 ms after their time, so guests read on through the start of the fault. The product is not affected, but such a run tests less than its scenario says.

**Cause.** Not traced. By reading, each guest's processes are found by walking `/proc`, all agents are struck before any application, and each guest's regions are unmapped before the next guest is struck. Those that are dying take the cores meanwhile.

**What is left to try.** Nothing was tried. A first pass could signal the process ids that are already known, and leave the walks and the unmapping until afterwards.

**Test.** None yet. It shows only by the clock, on a machine of 32 cores that runs nothing else.
