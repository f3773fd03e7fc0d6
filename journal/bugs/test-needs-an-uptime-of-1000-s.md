# A test failed on a machine that had just booted

**Found by** a full run of CI on a new machine.

**How it showed.** `Page.TheRealCountersScaleIsNominalAndOutlastsTheAgent` failed until the machine had been up for 1,000 s.

**Cause.** The rig anchored each model at its own counter, which starts at 1,000 s. This one test puts the page on the real TSC. The writer rightly refuses a model that is anchored in the future.

**Fix.** On the real TSC, the rig anchors the model where the writer last looked.

**Test.** That test. At an uptime of 788 s it failed before the change, and passed after it.
