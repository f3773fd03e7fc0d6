# A fitness check for hardware that we have not seen

## The problem

Nothing in this project has run on KVM. The shared oscillator, the claim that a plain pause needs no mark, and the cost of an uncached mapping all come from reading
Linux's and QEMU's source. The first user on real hardware has to be able to find out in a minute whether those hold, and a wrong PASS is worse than none, since it switches on 30 s of holdover.

## What to measure with

| option | verdict |
|---|---|
| Two threads that imitate an exchange | Needs nothing installed, but measures the imitation. A daemon that would refuse this host's settings would pass |
| Link the daemon and the agent into the tool | Brings the HTTP server and SQLite into every guest's tool |
| Start the installed daemon and agent in a scratch folder | Built. The host's package carries a copy of the agent for it |

The first two were weighed on paper. With the third, a trial, a named VM and a guest's own agent are all watched in the same way, through the report that `cotime status` prints,
and the reason for a failure is the doctor's. Only the CPUs are compared by threads of the tool's own, since the daemon and the agent meet on just two of them.

## Seeing a VM's counter from outside

The guest's clock is no use here, since the agent steers it onto the reference whatever the counter does. The count of disruptions would tell a freeze from none, but not by how much, and not once
the pause is marked. So the report carries one pairing: the middle of the quickest exchange of the last round, on both clocks. It is right within half of the round trip, with no assumption.

A line through all such intervals exists exactly if one slope suits every two of them, so the test has no threshold and no fit to tune. It is written apart from the agent's own test, which it is
there to check. In made-up runs of 20 s with 400 ns round trips, it refutes a wander of 0.2 ppm over 40 s and a slip of 2 µs in the pause, and accepts a true line. It cannot see a wander
that stays within the round trip for 20 s, which is why agents never stop testing.

## The pause must be marked

My first plan paused the VM and watched. But the case that the check exists for, a counter that freezes although the hook vouches for it, would then have given that VM's applications SYNCED readings 2 s
wrong. So the marker is always raised during the pause. That costs a planned dropout, and the pairings do not care.

## One threshold that is a guess

A mapping counts as uncached if a load takes ten times as long as one from ordinary memory. Cached, both took 0.4 ns here. An uncached load goes to memory, at some 100 ns, but emulation ignores the memory type, so that
side has never been measured.

## Runs

On two cores of a cloud VM. A host's default run took 20.2 s.

| subject | lane, median | bound | holdover | line | pause |
|---|---|---|---|---|---|
| The trial, watched for 6 s | 241 ns | 131 ns | 21.2 s, shared | fits | |
| A VM under emulation, from inside, for 5 s | 601 ns | 282 ns | 1.34 s, own | fits | |
| The same from the host | 581 ns | 282 ns | 1.34 s, own | fits | froze: 2.01 s short after 2.00 s |

The last row is the reason that a line alone earns no pass: the emulated counter fits one perfectly, until it is paused.

## Who resumes the VM

A process of its own makes the pause, so that the guest is resumed even if the tool is interrupted, loses its terminal or is killed. If libvirtd is down then, it keeps trying for an hour.
libvirt takes a pause along through a save or a migration. The tool then fails, and says to resume the VM wherever it is.
