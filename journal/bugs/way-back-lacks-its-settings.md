# After the way back to 0.3.0, the daemon may not start

**Found by** the tester of virtual machines.

**How it showed.** /etc/cotime/host.toml was deleted under 0.4.0, which needs none. After the manual's downgrade, 0.3.0's daemon exited 2 for want of that file.

**Cause.** dpkg still lists the file as an obsolete conffile, and takes its absence for the user's wish.

**Fix.** The manual's command has `--force-confmiss`. That is the only cure from 0.4.0, since neither release can be changed. This release's packages need no option: `prerm` leaves an empty file when it gives way to a release before 0.4.0.

**Test.** `test_the_way_back_restores_a_deleted_file_of_settings`, in tests/packaging/test_earlier_releases.py. It tries the manual's options, and each `prerm` without them.
