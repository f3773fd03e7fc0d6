# A marked clock stood until the daemon was back, if both its files were lost

**Found by** the audit.

**How it showed.** A guest was marked with no agent running, and its page and region were then lost. Open handles stood at the marker for as long as the daemon was away, though a new agent ran.

**Cause.** The new agent could reach neither old file, and its own page had no time to follow to.

**Fix.** A handle that stands looks whether its page has lost its name and `PATH.next` exists. No agent will then take that marker into account, so it runs on from there, unbounded, in a private epoch.

**Test.** `Order.AHandleRunsOnFromAMarkerThatWasLostWithBothFiles`.
