# After a cut region, the next marker put the clock back or far ahead

**Found by** drawn histories on the library, in 2 of about 10,000 with dated markers, after the first fixes for order.

**How it showed.** The counter jumped under a marker, and the region was cut before the agent had seen it. The daemon was dead. After the handover a second marker came, and a new handle read 8 ms below another in the same epoch.
With a jump the other way, the clock stood 2 s ahead.

**Cause.** The handover raised the clock above the erased marker, but kept the tie from before the jump. The next marker's date was placed on the counter by that tie.

**Fix.** The agent reads the reference at such a handover anyway. That reading is the new tie.

**Test.** `Order.AJumpWhoseMarkerACutHasErasedDoesNotMisplaceTheNextMarker`.

The same handover at first put the clock 27 µs ahead in the `lost-files` scenario. It placed its supposed marker by the terms from after the cut, which have no bound. It now uses those from before: `Order.ACutPutsTheClockNoFurtherAheadThanAMarkerWould`.
