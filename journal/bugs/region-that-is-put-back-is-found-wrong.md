# A region that is back before its agent looks is logged as `found_wrong`

**Found by** the tester of the core. 0.6.0 has it too. **Open.**

**How it shows.** A region is renamed, and 3 to 10 ms later renamed back. In 4 guests of 5, the logs have about 120 ms of `found_wrong` and a dropout `reference_broke`. No reading was outside its bound. After 0.5 s away, the cause is `lost_page`.

**Cause.** The daemon voids a lost region with an alarm, and takes the void away when the region is back. An agent that slept through it sees only the alarm. The daemon leaves `put_back` in the claim, but only a starting agent reads that.

**Tried.** With [a patch](../../experiments/lost_files/put-back.patch), a running agent takes `put_back` for a loss too. The tester's case then gave `lost_page` in 10 guests of 10.
It is not in the product, since it has been tried only on processes. A VM would read another uncached word at each look, and begin a new epoch whenever its region is put back. The present answer errs on the safe side.

**Test.** `test_a_region_that_is_back_before_the_agent_looks_blames_no_reading`, which is expected to fail.
