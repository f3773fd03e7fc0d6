# A flood got the rate limit once from each responder

**Found by** a review of the design.

**How it showed.** Each of the four responders took up to 32 requests a millisecond from one guest.

**Cause.** The count was part of a responder's own state for that guest.

**Fix.** It lies beside the requests that the responders have claimed, which they already share. So does the limit on requests that no booking pays for. Nobody waits for it, so two responders that count in the same instant can lose one count.

**Test.** `Served.AFloodGetsNoMoreFromTwoRespondersThanFromOne`.
