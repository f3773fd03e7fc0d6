# With no daemon, a CPU that came online marked no VM if the regions had been moved

**Found by** the tester of the operator's tools, with the packages in an emulated host. 0.4.0 has no such rule.

**How it showed.** With `regions = "/dev/shm/plant"` and the daemon stopped, a CPU was switched off and on. The guest's count of markers stayed the same, also after the daemon's return. With the default folder, or with the daemon running, it rose by one.
Under KVM that event can move every guest's TSC, so readings could have been SYNCED and wrong for the rest of the outage.

**Cause.** The udev rule ran `cotime mark --all`, and that tool reads no settings. The package makes the default folder at each boot, so the command found no guest there and exited 0.

**Fix.** The rule runs `cotime-host --config /etc/cotime/host.toml --mark-guests`. That reads the settings as the sleep hook does, so a mistake in another line does not stop it.

| option that lost | why |
|---|---|
| Run the sleep hook, `pre` and then `post` | It needs no new flag. But it leaves every guest with no bound until a daemon runs, and a running one reports a broken reference |
| Mark every folder in /dev/shm that has a `daemon.lock` | It misses regions elsewhere, and any user could make enough such folders to hold it up |

**Test.** `test_a_hosts_cpu_that_comes_online_marks_its_guests_with_no_daemon`, in tests/packaging/test_vcpus.py, now goes on with a moved folder.
