# The leads from testing the roll-out

The testers of the roll-out, of the operator's tools and of the fixes to VMs listed suspicions that they had no time for. These are the ones that could mean a wrong answer or lost data.

## Shown and fixed

| lead | where |
|---|---|
| `new-epoch --all` leaves a used consent for each paused VM | [An answered consent ends with its launch](../bugs/used-consent-reaches-the-next-launch.md), whoever gave it |
| A way back that is interrupted never gets its drop-in | [The link comes last](../bugs/any-stop-finishes-the-upgrade.md) |
| A power cut in mid-upgrade, or a package that was forgotten, keeps a mixed release | [interrupted-upgrade-keeps-a-mixed-release](../bugs/interrupted-upgrade-keeps-a-mixed-release.md) |
| A host's moved state folder cannot be written after the way back, as a guest's cannot | [The guide's step](../bugs/way-back-lacks-two-steps.md) is for both, though only a guest's was run. test_last_release.py takes the host's package through dpkg |
| `qualify` does not ask for SYNCED after its pause | [qualify-passes-lost-programs](../bugs/qualify-passes-lost-programs.md) |
| A stock guest with a blank device has a pmem disk, and hangs as a real-time one did | [It is treated as one](../bugs/restore-after-a-blank-start-has-no-clock.md) once it has a region. Before that its flushes stay on, since a new disk of the user's is all zeros too |

Two more were fixed from the reading alone. A rehearsal now takes its turn among the hooks, so it denies no start its room. And a host's pass is flushed.

## Ruled out

These are by reading, unless a run is named.

| lead | why it does no such harm |
|---|---|
| A consent for a guest of 0.5.0 names no boot | A new boot's first round has no epoch yet, so it declines the consent and clears it. Only saved state of the same guest and epoch fits, and uses it once |
| The hook asks for `invtsc` only if the definition has cotime's metadata | The elements that `provision` prints have none, and were always vouched for. Each launch is marked whatever the frequency, and an agent whose kernel gives up the TSC gives no bound |
| Going back to 0.6.0 while 0.5.0 is kept leaves no command that finishes | 0.5.0 goes on serving, and a reboot finishes |
| `cotime run` fails after going back and forward | A tester ran it, and it worked |
| At a host's shutdown, the deputy and a QEMU started by hand have no order | The source is then unknown, and the guest in HOLDOVER, as after a crash |
| A guest that is marked a second after its pause is BROKEN to the doctor | To the host that is an agent that fell silent and was then marked, which must not pass |
| `provision` and `attach` ignore a moved `regions` | host.toml says to give them `--regions`. Otherwise no daemon serves the guest, and it never has a bound |
| `cotime-wait.service` ignores a moved `clock` | It fails, so the controller does not start. guest.toml now names the step |
| Root's doctor passes a clock folder of mode 0700 | It opens the clock as its caller. The packaged unit sets the mode at each start |
| `members = 4294967295` is accepted | No user has that group. The ceiling stays in the agent's own group, and `cotime_is_member` tells the truth |
| `chrony_socket = "off"` is accepted | It is a path with no socket, and the feed is reported as failing |
| With /run full, the hook takes a restore for a start | That matters only if no region can be made either. The guest then resumes on a blank, with no bound |
| `mount-region` fails for a user's own blank pmem disk of 32 MiB | Only where cotime has no pmem device. It writes nothing, and the agent starts all the same |
| An application starts just as a restart finishes the upgrade | It reads HOLDOVER with no bound until it is restarted, as the guide says of one that was left running |
