# After 4,096 names, no new guest is served

**Found by** the tester of the exchange, by reading. **Open, and not yet attempted.**

**How it shows.** A process's agent makes its region, and nothing removes it. Once the folder has 4,096, the daemon refuses each new guest, which stays UNSYNCED. Deleting the regions of guests that are gone mends that.

**Left to try.** Give a newcomer the port of a region that nobody maps.

**Test.** `test_a_new_guest_is_served_beside_the_regions_of_4096_that_have_left` is expected to fail.
