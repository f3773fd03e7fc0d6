# A VM that visited a host changed the verdict on its past

**Found by** the tester of the operator's tools.

**How it showed.** After a live migration, the new host's audit was bad or unknown for time before the VM came. The visitor could also make up the roll's count for a guest whose log was missing, which gave a false good.

**Cause.** A report brings the last four dropouts along. The host logged them, and any line counted as a stay.

**Fix.** The record notes when a guest was *away*: from its leaving, or from the beginning, until its region was made. A question about the whole host leaves it out for that time. If that note is wrong, the roll is one short, and the answer is unknown.
Not logging the older dropouts lost: after an outage they may be this host's own. A hash of the names in the roll would have mended only the false good.

**Test.** `test_a_visitor_changes_nothing_of_a_hosts_past`.
