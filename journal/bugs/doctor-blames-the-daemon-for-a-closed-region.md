# The doctor blames the daemon if every region is closed to it

**Found by** two testers of the operator's tools, on the programs after 0.4.0.

**The promise.** The doctor names the link to mend first. `region` is broken if a file is not served, and `daemon` if it is dead, stopped, hung or starved (docs/reference/cli.md).

**How it showed.** A host had one guest, whose region was made root's alone. The daemon ran as another user, and logged that it did not serve that guest. The verdict was `BROKEN daemon: process 22996 runs but serves no guest`, with the advice to read its log and restart it. A restart does not help. With the region's permissions left alone, the verdict was `healthy`.

**Cause.** The only sign of a daemon's life that `survey_host` has is the time that it writes into the regions. If no whole region gets it, a daemon that has refused them all looks the same as one that has hung.

**Fix.** A daemon that has refused every region dates the empty file `all-refused` beside them at each of its ticks. While that date is fresh, the doctor takes the daemon for one with nobody to serve, and blames the region. A daemon that hangs stops dating it, and is blamed as before. So is one of an earlier release.

| option that lost | why |
|---|---|
| Look for the region among the daemon's mappings | A daemon that hung before the region was made lacks it too, so the blame would be wrong the other way |
| A sign of life in `daemon.lock`, always | It would come from the main thread, and so would excuse responders that hang. And every host would pay for it four times a second |

**Test.** `test_the_doctor_names_the_only_region_if_it_is_closed_to_the_daemon`, in tests/tools/cli/test_operator_bugs.py.
