# After a step ahead and its correction, a bridge gave no bound for the length of the step

**Found by** the tester of the clients.

**How it showed.** The guest's clock was set an hour ahead, and back 0.3 s later. No kernel timestamp had a bound for the next hour, though the clock had never shown those times. No bound was false.

**Cause.** At a step, the bridge doubted every time from the boot to the present, both by the clock's settings. That takes in whatever a step ahead has skipped. It is what [the fix for a step back](bridge-is-blind-after-a-step-back.md) left.

**Fix.** Each step adds only the stretch that the clock has run through since the step before. The bridge still keeps two stretches, and joins the closest two when a third comes. So three distant settings can still cost bounds, but never give a false one.
`to_kernel` keeps no such doubt, and no other code does.

**Test.** `Bridged.TimesThatAStepSkippedHaveABoundAfterItIsUndone`. `Bridged.NoTimeThatCameUnderAnEarlierSettingHasAFalseBound` draws steps of both signs, and guards the other side.
