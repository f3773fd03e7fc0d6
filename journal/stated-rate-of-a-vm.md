# The stated rate of a VM

## The problem

After a move, a guest spent 80 to 115 ms proving a frequency that its host had itself set, and 15 s more earning its margin. The agent can now go by a rate that the host states.
For a process that rate is plain. For a VM the hook must say what KVM does to the TSC, before QEMU exists, and none of it could be run: this machine has no KVM. An error of 0.04 ppm uses up 1 µs in 25 s, so "about right" is no use.

## What the sources say

Read in Linux 6.1 (`arch/x86/kvm/x86.c`, `svm/svm.c`, `vmx/vmx.c`) and in QEMU (`kvm_arch_set_tsc_khz`, `cpu_post_load`, `cpu_get_ticks`).

| fact | so |
|---|---|
| KVM does not scale a frequency within `tsc_tolerance_ppm` of the host's, 250 by default. Both ends are rounded down to whole kHz | Hosts of one CPU model measure slightly different frequencies at boot, so a moved VM is *unscaled*. The obvious statement, the VM's frequency over the host's, would be up to 250 ppm wrong in the commonest case |
| The tolerance is a module parameter that root may change at any time | It is read at each launch. If it cannot be read, only an equal frequency gets a statement |
| Beyond it the multiplier is the quotient of two whole kHz, rounded down to 48 bits on Intel and 32 on AMD | The hook states the 48-bit quotient, with 2^-32 of rounding. That is 0.23 ppb, or 7 ns in 30 s, so telling the makers apart would gain nothing |
| On a CPU that cannot scale, a faster frequency puts the vCPU in *catch-up* mode, and its TSC is moved at each entry | There is no rate, and the host no longer vouches for such a VM at all. QEMU refuses more than 250 ppm there, so this needs a lowered tolerance. 0.7.0 vouched for it |
| A QEMU with no `tsc-frequency` takes one from the state that it loads. One that has it refuses state with another | The hook need not see the stream. A fixed frequency is the truth for the whole launch, and with none it states nothing |
| A new vCPU's frequency is the kernel's `tsc_khz` | The hook asks KVM for it, as `cotime launch` already did. libvirt's capabilities have it too, but a hook may not call libvirt |
| An emulated TSC is the host's plus an offset | The tests can use an unscaled statement end to end. The product states nothing for an emulated VM, since nobody vouches for it |

A host that is itself a scaled VM rounds the product of two multipliers once more, by up to another 0.23 ppb. That is not counted.

## When to state it

| option | verdict |
|---|---|
| Always, on a host with a pass | A pass from 0.7.0 has checked no rate. If we misread KVM, every VM of an upgraded host would be refuted at its next launch, and lose its shared oscillator until it reboots |
| Only unscaled | Needs no `/dev/kvm`, but leaves out every cell with two models of CPU |
| Read the multiplier from debugfs, once QEMU runs | It is the truth, but it needs debugfs, `cotime launch` has no step after QEMU's start, and no test here could reach it |
| **Only the kind, unscaled or scaled, that `cotime qualify` has seen hold on this host** | Chosen. They are two different paths in KVM, and a run sees one |

The kinds are words on the pass's second line. Releases up to 0.7.0 read only the first word, so the file serves both ways.

## The check

`cotime qualify` already fits a line through the guest's pairings. Those count the guest's nominal nanoseconds, which the host could not interpret, so the agent now says how long it takes a tick to be.
The check multiplies that with the launch's ratio and the daemon's tick, in code of its own, and asks whether the result is on the line. On an emulated VM it expected +9.707 ppm, and 5 s of pairings allowed +9.644 to +9.783.

Stating the rate on trial, and asking the agent for its verdict, would have needed no new word. But a killed tool would leave an unchecked statement in force, and a wrong one would cost that guest its shared oscillator.

A wrong rate is only a warning, and withdraws the kinds. Were it a failure, a mistake in our reading of KVM would deny a host the pass that 0.7.0 gave it.

On the way we found that a host without libvirt could never earn a pass, since only `--vm` knew that a guest ran under KVM. Now `--guest` takes a launch's vouching as that proof.

## Ten moves

The goal was an axis on TAI that is untrusted for under 100 ms of its VM's own time at each live migration. **We missed it, and are no quicker than 0.7.0.**

`experiments/moves/measure.py` moves an emulated VM with one vCPU ten times between two libvirt hosts, one of them a day younger. Its axis fires at 1 kHz, at normal priority. A stop is timed from the last trusted tick to the next.
0.7.0 has the consent as a flag of the VM. The runs took turns on three cores of a busy machine.

| stops, in ms | run 1 | run 2 | run 3 |
|---|---|---|---|
| at a move, 0.7.0 | 349 to 658 | 267 to 678 | 303 to 552 |
| at a move, now | 403 to 781 | 311 to 578 | 268 to 565 |
| at ten marked pauses in one QEMU, 0.7.0 | 23 stops, of 2 to 65 | 22, of 4 to 51 | 20, of 4 to 74 |
| the same, now | 11 stops, of 13 to 51 | 10, of 25 to 93 | 12, of 4 to 43 |

In all 30 moves nobody acted, no tick came twice, and the guest's status showed the stated rate. After a pause, 0.7.0's axis fires and then stops again, about once for each pause. Now it nearly always stops once.

We had expected the proof of the frequency to be most of a move's stop. It is not. A pause has the same recovery, and takes a tenth as long. The difference is that a new QEMU must translate all of the guest's code again.
A trace of the guest's scheduler showed the agent's first round taking 34 ms. Then its main and disk threads ran for about 300 ms, on the work that follows a marker and a new host. `cotime.slice` has 100 times the weight, so the axis did not run at all, and often found the clock SYNCED at its first look.

| also tried, three moves each | the stop, in ms |
|---|---|
| on quiet cores | 223 to 334 |
| the axis under `SCHED_FIFO`, on quiet cores | 225 to 317. Its own first wait took 35 to 46 ms to return, and it then left the agent little of the one vCPU |
| the axis in a control group as heavy as the agent's, and the agent's main thread at nice 19 | 382 to 387. We did not check that the weight took effect |
| two vCPUs | No result. The emulated TSC then fits no line, and the guest refutes it, as it should |
| the main thread is not woken after a marker (`later-housekeeping.patch`) | **94 to 128.** Under `SCHED_FIFO`, 231 to 349 |

The last one is not in the product. The work only comes later: in one of the three moves it then held the axis up for 194 ms, with a trusted clock. It also puts off the look at the guest's own counter, the event log and the calibration by up to 0.9 s, and it still misses the goal.
Hardware translates nothing, so there a move should cost what a pause does. That has not been measured. If KVM shows otherwise, begin with that patch.

### Where a move's time goes

If the agent's housekeeping really outweighed a guest's programs for 300 ms, that would be a fault on real hosts too. So we split the stop, with `experiments/moves/split.py` and its probe.
Each row is six moves of a VM with one vCPU, in two runs on a busy machine. The cases took turns. Times are in ms of the VM's own running, from the loop's last tick before the move. *Queued* means ready to run, but without the vCPU.

| the loop, at 1 kHz | its stop | queued | its own CPU | `cotime.slice`'s CPU |
|---|---|---|---|---|
| the floor: no cotime, and the agent stopped | 9 to 30 | 1 to 29 | 1 to 11 | 0 |
| the same under `SCHED_FIFO` | 10 to 17 | 0 to 13 | 3 to 12 | 0 |
| no cotime, but beside the agent | 339 to 627 | 338 to 621, and once 2 | 1 to 3 | 326 to 601 |
| the same under `SCHED_FIFO` | 8 to 17 | 0 to 5 | 3 to 13 | 0 to 5 |
| the axis | 218 to 657 | 186 to 600 | 12 to 60 | 167 to 551 |
| the axis, with the slice's weight lowered to the usual 100 | 209 to 351 | 50 to 99 | 106 to 168 | 91 to 178 |
| the axis under `SCHED_FIFO`, as the guide says to run it | 291 to 589 | 5 to 18 | 184 to 377 | 91 to 209 |

The CPU times begin up to 20 ticks before the stop. An axis that does not run cannot see the clock recover, so in further moves a thread at priority 90 looked every 4 ms. It takes some of the vCPU itself.

| beside | TAI is within 1 µs after | the page is SYNCED after | the cycle is trusted after |
|---|---|---|---|
| the axis | 153 to 296 | 153 to 322 | 521 to 757 |
| the axis under `SCHED_FIFO` | the same as the cycle, within a look | the same | 326 to 488 |

So three things limit the figure, and **no way of measuring it gives 100 ms.**

1. **The recovery itself.** With the housekeeping put off by the patch above, the axis stopped for 109, 116 and 513 ms. The two quick moves were followed by stops of 419 and 389 ms, when the work came. TAI adds nothing, since it is bounded as soon as the clock is.
2. **The housekeeping, for a loop of normal priority.** It is most of that loop's stop, whether or not the loop uses cotime. The floor is low because a plain loop has little code to translate.
3. **The axis's own spin, under `SCHED_FIFO`.** Housekeeping cannot delay that axis. But it took 60 to 71% of the vCPU, and the recovery had to fit into the rest. That agrees with the rule by which a wait that wakes late spins for up to two thirds of its length, and emulated wake-ups are very late. The patch gains nothing here: 272 to 638 ms.

The guides ask for a second vCPU only for a backup thread, and an emulated VM with two refutes its TSC, so we did not try that again.

Then we measured the housekeeping with no emulator. `experiments/moves/native.py` gives the CPU time of all the agent's threads but the timing thread, in the half second after each of ten events. Its guest is a process, which has no devices to look at.

| event | ms |
|---|---|
| none | 0 to 0.9 |
| a marker | 0.3 to 0.6 |
| a marker and a new host | 0.7 to 2.2 |

So the emulator makes this work some hundreds of times dearer. On hardware it can hold up a program of normal priority for about 2 ms, once for each move. **We changed nothing.**

| option | verdict |
|---|---|
| Give the main and disk threads nice 19, or `SCHED_IDLE` | A thread's weight counts only within its control group. On one CPU, the slice keeps its whole weight while any of its threads is ready |
| Move them out of the slice | The threads of one process cannot be in two slices, so it takes a second process. And the main thread must stay quick: after a marker with no date, the clock has no bound until that thread has looked at the counter |
| Take the weight from the agent | It shortens an emulated stop, which still misses the goal. But the weight is what keeps the rounds on time in a busy guest |
| Wake the main thread only once the clock is SYNCED | Not built. It could gain at most those 2 ms on hardware, and the emulated axis would wait for the same work afterwards |

## The standby

With the daemon killed, a VM on each carrier had only SYNCED readings in the 4 s that we watched. A marked stop was recovered from with the standby alone, and the sleep hook took the bound away at once.
A restore, a `loadvm` on an NVDIMM and the end of a host's suspend each left the guest with no bound until a daemon came, as designed. No reading was wrong.
