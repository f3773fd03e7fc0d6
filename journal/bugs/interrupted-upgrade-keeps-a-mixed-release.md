# An upgrade that a power cut interrupted keeps a mixed release

**Closed in 0.8.0,** which keeps no earlier release in service, and [refuses to install](../upgrades-from-0.7.0.md) in an unfinished upgrade. The code and the tests that are named below are gone.

**Found by** the tester of the operator's tools.

**How it showed.** The power went after the agent's package was unpacked. The second installation ended well, and still no application could open the clock.

**Cause.** The next package's script went by its own old version, and kept what was installed: the new agent beside the old library.

**Fix.** A release is kept only if the agent's package and the library's both have yet to cross. Otherwise the installation restarts the agent as usual.
Between the boot and that second installation the packages are mixed, and dpkg says that they are not configured.

**Where else.** A package that was forgotten, and upgraded after the finish, made the link again for the same reason.

**What the fix missed.** Its tester let the power go after only `python3-cotime`. The second installation then kept the new module beside the old agent.
Asking all four packages would keep nothing, and so take the bound from the applications that had started since the boot. Instead the first copy is flushed before dpkg replaces a file, and outlasts reboots until the agent's package is configured.

An installation of 0.6.0 that was cut short has left no such copy, so its tool or Python module cannot open the earlier agent's clock. The copy is then marked as mixed, and the installation finishes the upgrade itself if no application runs.

**What is open.** If one does run, Python programs cannot open the clock until the upgrade is finished, as they could not since the boot. No fix can serve both: that application reads only 0.5.0's page, and dpkg has deleted the one module that can. To finish would take its bound away unasked.

**Tests.** `test_an_installation_that_a_reboot_has_interrupted_keeps_no_mixed_release`, in tests/packaging/test_guide_steps.py, and the second of test_unfinished_upgrades.py. The third checks the finish, and is then expected to fail for what is open.
