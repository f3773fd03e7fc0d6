# Each refused guest cost a full host 13 ms in every pass

**Found by** the tester of crowds, with 4,196 guests on 32 cores.

**How it showed.** Signs of life came 1.7 s apart, and 2.6 s with 200 guests too many. A new daemon had the same gaps, so systemd would have killed one after another.

**Cause.** While any guest was refused, each pass listed the whole folder and tried each refused name again. Each try searched all 4,096 members for a region that nobody has.

**Fix.** A pass ends its admissions at the first search that finds nothing, and refuses the rest unseen. It no longer lists the folder for them. The search runs [under the relief](booting-crowd-trips-the-daemons-watchdog.md), so it delays no tick by much.

**Cost.** On a full host, a region that is also damaged is refused as one too many.

**Test.** `OfAFullHostTriesOnlyOneOfTheRefusedInEachPass` in tests/daemon/region_folder_test.cpp counts the tries.
