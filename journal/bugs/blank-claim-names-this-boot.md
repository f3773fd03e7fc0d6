# A blank in the region's claim passed for a name of this boot

**Found by** the independent check of a full host, before a release. The fix for a clock that moves to another path had caused it.

**How it showed.** After each reboot of a guest, `cotime audit` said unknown (`old_page`) until the end of the run.

**Cause.** The claim names the boot twice, with and without the page's path. If the second name fits, the agent takes the first for its predecessor's, and it did so even if that was 0. The check plays a reboot by clearing the first, since its guests share one kernel. So the agent believed that the clock had been set in this boot, and that applications might be left. A real reboot changes both names.

**Fix.** A blank is no name.

**Tests.** `Identity.ABlankInTheClaimIsNoNameOfThisBoot`, and tests/audit/test_release.py.
