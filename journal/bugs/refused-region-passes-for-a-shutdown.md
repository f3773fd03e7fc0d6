# A guest whose region the daemon could not use passed for one that had been shut down

**Found by** a tester of the operator's tools.

**How it showed.** A region was cut short while its agent was paused or dead. Or it was given to root with mode 0600, and the daemon, which was not root, restarted. The guest left SYNCED and stayed out.
The host's log said `guest_stopped`, planned. All of the guest's series ended and no shortfall was counted, so no critical alert could fire. With the same restart and the file left alone, the guest stayed SYNCED.

**Cause.** The log and the metrics took any guest that was no longer served for one that had left. [The fix for deleted regions](deleted-region-passes-for-a-shutdown.md) asked only for a report or a launch whose file had gone.

**Fix.** A guest has not stopped while the folder has an entry of its name, whatever the daemon has against that entry. It is shown as absent, which pages after 5 minutes, and its line is `region_deleted`.

**Cost.** A stray file whose name begins with `guest-` now pages too. `cotime status` and the doctor already listed it.

**Option that lost.** Counting a shortfall of the daemon. That is only a warning, names no guest, and would leave the wrong line in the log.

**Test.** `test_a_region_that_the_daemon_refuses_is_no_shutdown`, in tests/tools/cli/test_gaps_in_the_record.py.
