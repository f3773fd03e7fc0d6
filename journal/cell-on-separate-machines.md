# A cell on separate machines

## The question

Do cycles on TAI stay trusted on hosts whose system clocks a real chronyd steers, through the loss of their source, a failover and a daemon's death?

One machine cannot answer that, since its clock may not be steered. [The cell's benchmark](cell.md) uses mock clocks, and its one trial with chronyd was on emulated VMs, where chronyd once broke the limit of 10 ppm unnoticed.

## The plan

Four VMs are the fewest that make [the manual's cell](../docs/guide/cell.md): three hosts of 4 cores, and a time source of 1 core. Each host runs chronyd, the daemon and its standby with that page's settings, and three axes at 1 kHz that also stamp on TAI.
Each of these comes three times: a quiet stretch; the daemon's kill, hang and absence of 30 s; the source's loss and return; a host's death and its axis's start on another; and added jitter on the network.

We count the lost cycles and find the cause of each, check every translation against its own host's `CLOCK_TAI`, and keep chronyd's tracking log beside them.
We expect no loss but where a hypervisor stops a whole host, or where jitter shakes chronyd's estimate of the frequency. The scripts are in [experiments/cell_machines](../experiments/cell_machines).
