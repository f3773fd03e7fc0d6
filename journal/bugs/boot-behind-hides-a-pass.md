# A boot with the clock behind made bad time good

**Found by** the tester of the operator's tools, with a power cut in an emulated host.

**How it showed.** The host came up with its clock behind, and its daemon late. A guest was UNSYNCED, and `audit` answered from the first pass of that time.

**Cause.** Between two boots, a step showed only if the first look came before the last boot's last one.

**Fix.** It also shows if the guest's region was made before that look. The command checks that too, so it needs no daemon.
Going by the date of the boot lost: a state folder that moves to a host with a long uptime would lose all its past.

**Test.** `RecordOfTwoBoots.AGuestThatCameBeforeTheLastLookShowsAClockThatIsBehind`.
