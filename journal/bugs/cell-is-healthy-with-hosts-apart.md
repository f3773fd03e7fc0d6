# `doctor --cell` passed hosts that were 300 ms apart, or whose chronyd was dead

**Found by** the tester of outside software, and the tester of the tools.

**How it showed.** After the time server's reboot, one host slewed at 2 µs a second and knew that it was 300 ms off. Both hosts were healthy, and no alert fired. So was a host whose chronyd had been stopped.

**Cause.** The check took the kernel's flag for a time daemon that follows, and never looked at the source's state or offset.

**Fix.** The source must be `following` and within 100 µs, and `CotimeHostFarFromSource` fires otherwise. Behind a time server the offset counts, and not the estimate, which holds the server's own distance from UTC. The tester proposed `rtcsync` for the guide's server, but that acts only while chronyd follows a source. So the guide now says what a reboot of that server does.

**Cost.** A host whose time daemon cannot be asked no longer passes. A jittery network can fail the check now and then.

**Test.** `Cell.EachThingThatIsMissingIsNamedAlone` in tests/tools/cli/cell_test.cpp, the first test in tests/daemon/utc/source_model_test.cpp, and monitoring/rules_test.yml.
