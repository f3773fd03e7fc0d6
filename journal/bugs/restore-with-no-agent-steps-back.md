# A VM that was saved with no agent stepped back when it was restored

**Found by** the tester of virtual machines, with libvirt and QEMU.

**How it showed.** The agent was hung or stopped at the save, and the host's clock was a day behind at the restore. The guest's clock stepped back by a day, SYNCED, with no consent. Until the agent was back, `cotime_open` failed.

**Cause.** Each launch puts a fresh region behind the same device, and only a running agent wrote the page's claim into it. A blank claim was taken for another region. The next agent dropped the whole page, and a first setting needs no consent.

**Fix.** A blank claim is a new launch if the region is a device, or a marked file on the same file system. If the region really is another, and has another timescale, the new page goes on from the old page's time and timescale, so leaving them needs consent.

**Tests.** `Order.AVmThatIsRestoredWithNoAgentKeepsItsPage` and `Order.OneWhoseRegionIsAnotherFileTooIsNotSetOnAnotherTimescale`.
