# A guest exceeded its rate limit under its neighbours' names

**Found by** the tester of the guards.

**How it showed.** With 24 guests, 270 to 520 ring requests were answered a millisecond, on 1.6 cores. Under one name it was 20.

**Cause.** A request on the ring was charged only to the guest that it named.

**Fix.** The ring as a whole has one guest's limit. Beyond that, each booking in a guest's private region pays for one round's requests in its name. A fixed limit for the ring alone would have refused the honest rounds of a large host.

**Tests.** `Served.RequestsUnderManyNamesShareOneLimitUnlessTheyWereBooked`, in tests/daemon/server_test.cpp.
