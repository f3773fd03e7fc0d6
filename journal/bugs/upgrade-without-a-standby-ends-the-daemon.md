# On a host with no standby, an upgrade that could not run ended the daemon

**Found by** the tester of the packages and launches.

**How it showed.** With the standby disabled and a mistyped setting, the installation left no daemon, and said nothing.

**Cause.** The trial of the new program was the start of the standby. `deb-systemd-invoke` exits 0 for a unit that it does not start.

**Fix.** The script goes by whether the standby is active. If it is disabled, the script starts it for the upgrade, and stops it once the new daemon has run for 2 s. So that upgrade also loses no cycle. If the standby is masked, the earlier daemon stays, and the package says so.

**Cost.** A host that does without a standby has one for about 2 s in each upgrade.

**Test.** `tries_the_new_release_though_it_does_without_a_standby` in tests/packaging/test_installation.py.
