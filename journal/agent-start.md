# What an agent's start costs

**Superseded in part** by [a lighter agent](light-agent.md), which took the static linking that is turned down here.

**The problem.** An agent used about 13 ms of CPU in its first 40 ms. When 256 guests boot at once on 4 busy cores, the last could take over 3 s to be SYNCED. We guessed that the starts were why.

All figures are from a 32-core cloud VM on which other work ran, with 4 cores for the trial.

## Where the time goes

The profile is flat. These are shares of the agent's samples in `perf`, without its timing thread. Some overlap.

| part | share | needed? |
|---|---|---|
| The dynamic loader's own code: 5,000 relocations in nine libraries | 20% | unless they are linked statically |
| Page faults, 580 of them | 13% | a sixth were for the log's queue |
| Starting threads and the watchdog, swollen by `perf` itself | 12% | all but one thread |
| Looking up files, among them each CPU in sysfs | 10% | yes; a VM has few CPUs |
| Reserving and mapping the clock page, of 524 KiB | 5% | yes, so that a full tmpfs is an error and no `SIGBUS` |
| Making the state folder, and flushing | 5% | at the first boot only |
| Measuring the TSC's frequency | under 1% | it sleeps through its 8 ms |

There is no `mlockall`, and no static initialiser showed.

## Each change by itself

The figure is the median CPU of 96 starts, with builds taking turns, by the method of `experiments/agent_start/measure.py`. We ran it twice. The same build varied by 0.5 ms or more.

| change | gain, ms | taken |
|---|---|---|
| A log queue of 64 lines, not 1,024: 97 fewer page faults | 0.4, 0.3 | yes |
| No thread to ask for real-time priority 0, which is always refused | 0.1, 1.0 | yes |
| Settings files are no longer read into a cleared MiB | not measured, since the trial has no such file | yes |
| No empty entry in the build tree's library path | −0.2, 0.4 | no; an installed program has none |
| Binding all symbols at load | 1.0, 0.6 | the packages already do |
| Drafts with no name (`unnamed-draft.patch`), for fewer turns at the folder's lock | −0.6, −0.5 | no |
| libstdc++, spdlog, fmt, toml++ and libcotime inside the program | 3.9, 3.2 | no, but [later it was](light-agent.md) |

The two changes that were timed and taken gave 0.5 and 1.3 ms together. A third run, with the right to real-time priorities, showed no gain.

Static linking is the only large gain. But Debian has no archives of three of those libraries, so we would compile them ourselves, and each of their security fixes would need a new release of cotime.
That is too much for 3 ms at each boot of a VM.

## What it does to a boot

Seconds until the last guest was SYNCED, on own oscillators: the median and range.

| build | 256 guests on 4 cores, 12 boots | 24 on 2, 8 boots |
|---|---|---|
| before | 2.8 (1.7 to 4.0) | 1.05 (0.8 to 1.4) |
| with the changes taken | 3.1 (1.9 to 4.3) | 0.99 (0.9 to 1.7) |
| and unnamed drafts | 2.7 (1.8 to 7.1) | 1.02 (0.9 to 1.6) |
| linked statically | 2.4 (1.6 to 3.6) | 1.08 (0.8 to 2.0) |

No change stands out from the spread. With 256 guests, the program that watched their clocks had to share the 4 cores, so those figures are high.

**Our guess was half right.** In five more boots, every agent had started after 1.4 to 2.3 s, and the last was SYNCED only after 2.8 to 4.0 s.
The agents' main threads had used 3.3 to 4.5 s of CPU by about then. Their timing threads had used as much again, mostly in waiting for replies, and the responders only 0.5 to 0.9 s.
