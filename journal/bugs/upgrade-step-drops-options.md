# A step of the upgrade dropped a VM's consent and carrier

**Found by** the tester of the operator's tools, who followed the changelog to the letter.

**How it showed.** It said to run `attach --xml` on each file. That replaces the attachment, so a VM lost `--may-change-epoch` and went over to pmem. Two steps of the runbook did the same.
The roll-out guide also sent its reader to the checks of the release before.

**Cause.** Only the page on virtual machines said that the options must be given again.

**Fix.** Each such step now says so, and the guide links to this release's checks.

**The option that lost** was to let `attach` keep what it finds. Attaching again without the flag is the documented way to take a consent back.

**Test.** `test_the_guide_sends_an_upgrade_to_the_checks_of_this_release`, in tests/docs/test_links.py, holds the link.
