# A region that was back before its agent looked was logged as `found_wrong`

**Found by** the tester of the core. 0.6.0 has it too.

**How it showed.** A region is renamed, and 3 to 10 ms later renamed back. In 4 guests of 5, the logs have about 120 ms of `found_wrong` and a dropout `reference_broke`. No reading was outside its bound. After 0.5 s away, the cause is `lost_page`.

**Cause.** The daemon voids a lost region with an alarm, and takes the void away when the region is back. An agent that slept through it sees only the alarm. The daemon leaves `put_back` in the claim, but only a starting agent read that.

**Fix.** A running agent takes `put_back` for a loss too. The tester's case then gave `lost_page` in 10 guests of 10.

**Cost.** A guest whose region is put back always begins a new epoch.

**Test.** `test_a_region_that_is_back_before_the_agent_looks_blames_no_reading`.
