# A daemon that starts within a booting crowd may outlast its unit's patience

**Found by** the tester of crowds, with 4,096 guests that were processes. **Open.**

**How it shows.** In 6 of 24 boots the daemon was ready only after 8.1 to 9.9 s. Its unit allows 10 s, and would then start it again.

**Cause.** It lists the folder and makes its files there before it serves, and so waits behind every guest that is linking its region. [The relief](booting-crowd-trips-the-daemons-watchdog.md) begins only once it is ready.

**What is left to try.** It could ask systemd for more time while it waits in the folder, or the regions could be made beforehand. Nothing was built.

**Test.** None. It takes 32 cores, and comes by chance.
