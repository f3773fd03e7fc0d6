# With no machine id, a new host name lost the calibration

**Found by** the tester of the tools, in the manual's own busybox image. 0.7.0 has it too.

**How it showed.** The agent started at boot under the name "(none)", and DHCP named the guest later. After a restart of the agent, `cotime calibration show` said that nothing had been saved.

**Cause.** The host name stood in for the machine id, and was read again at each start.

**Fix.** The first such name is kept in the file `identity` in the state folder. We did not draw a random one, since the records of earlier releases are stored under the host name, and so is the host's copy after a disk has come back empty.

**Cost.** Such a guest's start waits for that file, a second at most. The clock does not.

**Tests.** `DefaultIdentity.*` in tests/agent/identity_test.cpp.
