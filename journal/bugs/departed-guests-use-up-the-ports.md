# After 4,096 names, no new guest is served

**Found by** the tester of the exchange, by reading.

**How it showed.** A process's agent makes its region, and nothing removed it. Once the folder had 4,096, the daemon refused each new guest, which stayed UNSYNCED.

**Fix.** With no port free, the daemon deletes the longest idle region that [nobody has](../who-has-a-region.md) and that an agent made, since an agent makes it again. A provisioned one may be waiting for its VM, and stays. So does one that 0.6.0 made.
Serving a newcomer and keeping the old file lost: the daemon would have to notice its guest's return, and the memory would still run out.

**Test.** `test_a_new_guest_is_served_beside_the_regions_of_4096_that_have_left`.
