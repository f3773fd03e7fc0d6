# The doctor blames the daemon if every region is closed to it

**Open.**

**Found by** two testers of the operator's tools, on the programs after 0.4.0.

**The promise.** The doctor names the link to mend first. `region` is broken if a file is not served, and `daemon` if it is dead, stopped, hung or starved (docs/cli.md).

**How it showed.** A host had one guest, whose region was made root's alone. The daemon ran as another user, and logged that it did not serve that guest. The verdict was `BROKEN daemon: process 22996 runs but serves no guest`, with the advice to read its log and restart it. A restart does not help. With the region's permissions left alone, the verdict was `healthy`.

**Cause.** The only sign of a daemon's life that `survey_host` has is the time that it writes into the regions. If no whole region gets it, a daemon that has refused them all looks the same as one that has hung.

**No fix was made.** Two were weighed, and neither was built:

- The doctor could look for the region among the daemon's mappings. But a daemon that hung before the region was made lacks it too, so the blame would then be wrong the other way.
- The daemon could publish a sign of life outside the regions, as in `daemon.lock`. That tells the two apart, but it is a new record that the tool must also do without, for 0.4.0's daemon.

**Test.** `test_the_doctor_names_the_only_region_if_it_is_closed_to_the_daemon`, in tests/cli/test_operator_bugs.py, is expected to fail.
