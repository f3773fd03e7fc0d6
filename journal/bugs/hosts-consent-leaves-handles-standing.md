# A consent from the host set the clock back, but not the running applications

**Found by** the tester of the clock's files.

**How it showed.** `cotime new-epoch NAME` ran while the agent was down, and page and ceiling were then deleted. A new application was SYNCED, and a running one stood 992 s ahead.

**Cause.** The agent used the consent by starting afresh, which releases no handle. It then dropped the consent, which named an epoch that it no longer knew.

**Fix.** The agent takes that epoch from the bequest. A clock that starts afresh by the host's consent then releases the handles, as it did by the guest's own.
The first fix did so after any loss, and the tester of the fixes saw a needless consent begin an epoch.
The second would not start from a marker's date while such a consent stood, and CI found a clock with no time. An old copy of the region brings a spent consent back with its bequest, so only a clock that has no time may heed the two. Such a copy does then release the handles.

**Open** if the region is lost too, or the clock starts from a marker that came while the daemon was down. Nothing tells a standing consent from a spent one there. Order comes first, and `cotime new-epoch --force` releases the handles.

**Test.** `KeptConsents.TheHostsReleasesTheHandlesThoughBothFilesWereLostBeforeItWasRead`. The test after it is expected to fail.
