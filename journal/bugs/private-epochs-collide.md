# Two handles shared a private epoch, and handles left one for the epoch they came from

**Found by** the audit.

**How it showed.** Two handles drew the same private id, and were out of order in it. When a running guest was marked while its region was cut short, handles went from a private epoch back to the shared one.

**Cause.** There were only about 12,000 ids, since the low 48 bits named the timescale. And between the region's regrowth and its first signal, a handle opened the same page again, as the claim is not checked without a signal.

**Fix.** A private id has its top 16 bits set and 48 random ones. A handle opens the same page again only once the region has a signal, and so has had its claim checked.

**Tests.** `Order.NoTwoHandlesDrawOnePrivateEpoch` and `Order.NoHandleReturnsToItsEpochWhileItsRegionIsBeingMadeWhole`.
