# While a crowd booted, the daemon sent no sign of life

**Found by** the tester of crowds, with a stand-in for systemd.

**How it showed.** The daemon was silent for 1.1 to 1.9 s while 590 guests booted on four busy cores, and for up to 4.7 s among 4,096. Its unit kills it at 1 s.

**Cause.** Guests that are processes queue for the kernel's lock on the folder, to link their regions. The search for a missing name takes the same lock. The main thread looked for the file `suspending` after each change to `daemon.lock`, which every newcomer writes.

**Fix.** It now looks for that file only when an event names it. But that is one wait of many: a guest that leaves, a listing, a consent and the daemon's own write to `daemon.lock` all wait in such a queue. In the tester's trial of that cure alone, one boot of three still had 1.1 s.
So all work in the folder is now done under `TickRelief`. If that work holds up a tick, a second thread makes the tick: it checks the machine and the responders, announces to the guests that are served, and sends the sign of life.

| also weighed | why not |
|---|---|
| Remove each wait | They are many, and the next change would add one |
| Move admission to a thread of its own | It would need a boost of its own under a crowd, and each newcomer would wait for two wake-ups |
| Send signs of life from a timer | Served guests would go unwatched, and the watchdog would mean nothing |

**What is left.** A daemon that starts within such a crowd [still queues before it is ready](daemon-that-starts-in-a-crowd-is-ready-late.md). The fix was judged by a stand-in for systemd, which heard at most 0.49 s of silence in four boots of 590.

**Cost.** One more thread, which wakes four times a second. A main thread that hangs in the folder is killed after 31 s, and not 1 s. Guests are served meanwhile, but none is admitted.

**Tests.** tests/daemon/tick_relief_test.cpp, `OnlyAnEventThatNamesItCausesALookForTheNoticeOfASuspend` in region_folder_test.cpp, and the case of the folder's lock in test_hung_responder.py, which holds the real daemon in such a search.
