# A wrong stated rate could leave SYNCED readings 2 ms wrong

**Found by** a reader of the manual, which gave the figure as an assumption. It came with 0.8.0.

**How it showed.** Two rounds leave a stated rate 64 ppm of room to be wrong, and gave the whole margin of 30 s. If the daemon went away just then, readings were SYNCED while they drifted by up to 2 ms. A plant bears 100 µs.

**Cause.** The margin did not depend on how well the exchanges had checked the statement.

**Fix.** It now ends before the largest error that they leave possible has added 80 µs. That is 1.25 s or more at once, and it grows with the time since the first exchange.

We weighed a multiple of the margin that exchanges alone prove. But that one also shrinks with the room below 1 µs, which says nothing of the rate, so a slow path would have waited for many seconds.

**Cost.** The whole 30 s come a quarter of a second after SYNCED with round trips of 280 ns, and within a second on the slowest path. An outage of many seconds that begins before then costs a dropout.

**Tests.** `StatedRate.AWrongOneKeepsSyncedReadingsWithin100UsWheneverAnOutageBegins`, and the two before it for the cost.
