# After the way back to 0.3.0, the daemon may not start

**Found by** the tester of virtual machines.

**How it showed.** /etc/cotime/host.toml was deleted under 0.4.0, which needs none. After the manual's downgrade, 0.3.0's daemon exited 2 for want of that file.

**Cause.** dpkg still lists the file as an obsolete conffile, and takes its absence for the user's wish.

**Fix.** The manual's command has `--force-confmiss`. The fault lies between two releases that cannot be changed, so that command is the place for it.

**Test.** `test_the_manuals_way_back_restores_a_deleted_file_of_settings`, in tests/packaging/test_earlier_releases.py. It gives dpkg the options that the manual has.
