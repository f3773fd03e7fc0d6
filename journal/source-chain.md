# Judging the source from the system clock outwards

## The problem

Testers of 0.8.0 found seven ways to get GLOBAL, `synchronized` or a healthy cell on a host that was 0.7 to 300 ms off, and six ways to lose them on a sound one.
The daemon asked ptp4l first, and guessed from the kernel's error fields whether the system clock followed it. Four places then patched that guess, each in its own way.

## The rule

Start at the system clock, and claim nothing without fresh evidence for each link. `SourceJudge` does that with no I/O, and `SourceWord` merges its answer with what either process last published.

| question | chosen | what lost, and why |
|---|---|---|
| Who keeps the clock? | chronyd, if it follows anything | The kernel's word alone. One of chronyd's stated errors in 500 looks like the age of a word of linuxptp's |
| When does ptp4l count alone? | If the kernel has a word with no error that is under 8 s old, and newer than chronyd's last sign of steering | Dropping the last condition. A precise chronyd on GPS that died then passed for phc2sys for 8 s |
| Is a reference clock ptp4l's card? | Any may be, so a lost ptp4l breaks the chain. Only a name with `PHC` or `PTP` earns the grandmaster | Going by the name for both. A card with another name would stay `synchronized` with no grandmaster |
| Whose name does the source have? | ptp4l's, if that steers the card | chronyd's. Programs of 0.8.0 check the grandmaster's identity there |
| Where is the shared state? | In two spare bytes of the published translation | New notes. A change of their size dismisses the standby of 0.8.0 during an upgrade |

The model test has fourteen set-ups, and kills or stalls each part. Its first run found a fault in the new rule: a `chronyd -x` on a server kept a dead phc2sys's word alive, and the cell was healthy. So only a chronyd on a reference clock may now have stated an error of 0.
The model's programs are our own reading of chronyd and linuxptp. The live tests use the real ones, but no real card.

## When the first steps are over

chronyd does not tell whether `makestep` still applies.

| rule | verdict |
|---|---|
| It follows its source | TAI is trusted between the steps, as before |
| No step for 10 s | The guide's file may step for 30 s, or for two minutes at slower polls |
| Count its updates | A daemon that is installed beside a settled chronyd would wait for half an hour at polls of 64 s |
| Read `makestep` from its files | The daemon would have to run chronyd or follow its includes, and would still lack the count |
| **40 samples, or 160 s of them, and an offset within 100 µs or the root distance** | Chosen. `sourcestats` gives both figures at once for a chronyd that has run for long. The root distance keeps a host on distant servers from waiting for ever |

A reference clock has too little noise to cause a late step, so it needs no count of samples. The wait is not repeated when a source is lost, since that must cost no cycle.

## What the first form missed

A tester of these fixes found five faults in them within twenty minutes. The model had none of them, since its chronyd had no samples that could age, and its questions took no time.

| fault | cure |
|---|---|
| ptp4l stepped the card, and chronyd's sample from before that was small too. TAI was SYNCED and 0.2 s off for 17 to 31 s | chronyd's sample must have begun after ptp4l locked, by its age and its poll |
| The card's readings stopped, and GLOBAL stayed for eight polls, which was 32 s | There is no estimate once the sample is older than two polls and 12 s. A sample is dated at the middle of its readings, so that is about 10 s after the last. At a poll of 16 s it still takes about 25. Two polls alone were too few: chronyd skips a poll that has under four readings, so one lost reading ended GLOBAL, and at a poll of 1 s TAI never settled. With a reading only every 2 s, GLOBAL is still lost for 3 s in 60. A longer wait would cure that, but keep a false GLOBAL for longer |
| A sound chronyd that could not be asked kept TAI from ever being SYNCED | 160 s of the kernel's word stand in for its answer |
| So did `time_source = "chronyd"` beside `cmdport 0`, since that setting had always dropped the deputy | It keeps the deputy |
| Beside a hung chronyd each round took over a second, which passed for a stall. So an inherited estimate never ended | Only the time between two rounds counts |

The tests are `CopiedCard` and `FirstSteps` in tests/daemon/utc/first_steps_test.cpp, `ErrorEstimate` in api_test.cpp, and the deputy's test in test_chronyd.py.
