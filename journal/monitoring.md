# Monitoring that cannot flatter

**Superseded in part** by [one place for a dropout's cause](dropout-causes.md), and by [telling who serves](seeing-the-standby.md), since a published time no longer shows that the daemon lives.

## The problem

Two reports would mislead an operator most: SYNCED for a guest whose agent is dead, and no trace of a dropout that
fell between two scrapes. Both come from one fact, that the host knows a guest only by a record which that guest
writes, and which stays as it was when the writer stops.

## Is the agent alive?

The report was designed with a date for this, `host_time`. Comparing it with the reference was rejected on paper,
before it was built:

- With the daemon dead, `cotime status` has no reference to compare with, and does not know which clock was chosen.
- An agent that has never heard from the host has no date, and would look dead.
- A hostile guest can write any date.

So a status is shown only if the record's checksum changes while the asker watches (`monitor/heartbeat.h`). That costs a
scrape one period of waiting, and 400 ms the first time that it meets a silent guest. Guests known to be silent are not
waited for again, so a VM that is switched off does not slow every scrape. With 400 hosts scraped every 15 s, on a busy
machine, a scrape took 14 ms at the median and 61 ms at worst.

The same test was first applied to the daemon's own record. Reading the daemon's code showed that another thread writes
that record, so a stuck timing thread would have passed. The probe now watches the published time.

That broke the case of a lost reference twice, and the test that breaks each link in turn caught both. First, the alarm
zeroes the published time, and zero meant "never written, do not wait". Second, without a reference nothing in the
daemon's record changed, so a living daemon was blamed in place of its clock. The record gained a serial number.

## Not waiting for an agent that is on time

When agents slowed to eight rounds a second, that wait made `status`, the doctor and a scrape take 125 ms, where they had taken 10 to 16.

| cure | verdict |
|---|---|
| Ask the agent to answer at once | Nothing can wake it across a VM's boundary |
| Let the daemon watch all the time, and the tool ask the daemon | The tool must work without the daemon, and the answer would be as old as with the next row |
| Believe a report whose date is recent | A guest that is not SYNCED has no true date |
| Believe an agent whose booked round is near, and not yet due | Built. A living agent would have done nothing more by now. Every agent books by the host's time, SYNCED or not |

The three objections above no longer hold. The region names its reference. An agent with no booking is watched as before, and so is one whose booking is more than two periods ahead, so a forged date buys nothing.

The price is that an agent which dies in its sleep is stale only from its next round on, up to 125 ms later. Three tests killed an agent and asked at once; they now wait for that round.
What is said of the applications is not delayed, since the margin and the marker are checked against the reference at the moment of asking.

Medians of seven calls, in ms, for 24 guests on 2 cores. The last column has three runs.

| command | 0.3.0 | now |
|---|---|---|
| a scrape | 125 | 2.1 to 3.3 |
| `status`, `doctor` | 125 | 14.8 to 15.9; the worst single call took 57 |
| `new-epoch NAME` | 837 | 42 to 77 |

The tool still watches the daemon publish, which takes up to one tick, so a hung daemon is seen at once.
A first version read the booking before the report's checksum, and one call took 131 ms. A round that ended between the two reads would leave it waiting for the next, so the order was changed.
`new-epoch` on the host was slow for another reason: the agent looked for consent only every 0.9 s. It now looks every 50 ms while it needs one.

## Judging as a reader does

A living agent is not enough. Its report said SYNCED for a guest whose page had been deleted, whose region a clone was also writing, or whose
marker had been raised since the last round; and with eight rounds a second, "since the last round" is 125 ms. The other way round, a dead agent's guest
on a shared oscillator reads SYNCED for 30 s, and an operator should know that there is time left.

So the report carries the three things by which a reader judges the page: `synced_until`, and the marker and alarm that it accounts for. The host compares
them with the region and the reference. The objection above, that the tool has no reference without the daemon, fell away when the region came to name its
reference, so that markers could be dated. A first version took the daemon's last published time plus a margin; that knew nothing once both were dead,
and was dropped before it was committed.

`stale` keeps its released meaning, and the margin stands beside it. Calling a dead agent's guest SYNCED would have been true, and would have hidden the death
for up to an hour of `max_unchecked_s`.

Two things only the agent can see, so it reports them. One is a page that it cannot make again. The other is a clone: each agent finds another's report in
place of its own. Watching from the host for two alternating ids was rejected on paper: both guests get the same phase, so the same one
usually writes last. The first test of this started a second agent as a process, and failed, because a lock refuses that. Only VMs can share a region, and
the test now has a stand-in for one.

## Planned and unplanned

Every dropout paged, a marked pause included, and a dead daemon was noticed after a minute, when its guests had been out for half of that. The count now has a
cause, and only `marker` is planned. The cause is decided in one place, `guest/statistics.cpp`, on the timing thread. It used to be worked out again by the event log
from rounds that could be dropped, which needed a cause called `unseen`.

All eleven causes are exported from the start, as zeros. Exporting only those that have occurred would save series, but `increase()` cannot see a counter
that is born at 1, and that is the first dropout of each cause. A guest has 45 series in place of 27.

A dead daemon takes the metrics with it, so the early warning can only be the failed scrape. Scraping every 10 s and evaluating that rule every 5 s gives it within
15 s, of 30. At the old 15 s for both, it could have come at the moment of the dropout.

What remains: libvirt tells nobody of a plain suspend, so a long one pages unless somebody silences it; and a VM that crashes loses its region just as one that is shut
down does, so it warns and does not page.

## Who keeps the counts?

The first plan had each agent count from zero. Prometheus copes with a counter that resets, but 1, a restart, and then
1 again looks like no change: exactly the dropout that a restart causes is lost. Two cures were weighed, on paper.

| cure | trouble |
|---|---|
| The daemon watches the reports and adds up the agents' lives | It needs a timer, loses what an agent counted just before dying, and after its own restart falls to a count above zero, which Prometheus reads as that many new dropouts |
| A new agent continues the counts that it finds in the region | None found. A reboot resets them, and has an alert of its own |

The second was built, and leaves the metrics with no state but the list of silent guests. Adding a presumed dropout to
a stale guest's counter was also considered and dropped: if the agent came back within its bound, the counter would
fall, and a fall reads as a reset.

## The HTTP server

The server library can take seconds to stop, and a restart of the daemon has 400 ms in all. So the service cuts the
server off from the daemon and leaves it to end on its own thread. Binding is retried on a thread too, since a
predecessor may hold the port, and time must never wait for that.

## 400 hosts

For these runs a guest had 27 series. There are no histograms: its status is one number rather than a series for each state, and residence
is a sum beside a count. `bench/fleet_metrics/run.py` had Prometheus 2.42 scrape 400 copies of the real metrics service.
All three runs shared 14 cores with compilers. Speed 10 shrinks every interval and window tenfold, but for Prometheus's
five-minute look-back, to gather an hour of samples in six minutes.

| run | load average at its end | series | scrape p50, p99 | failed scrapes | Prometheus | slowest panel, median of 5 |
|---|---|---|---|---|---|---|
| 3 minutes in real time | 42 | 268,396 | 14 ms, 42 ms | 0 of 4,798 | 0.20 cores, 865 MiB | 0.18 s |
| an hour at speed 10 | 110 | 268,396 | 36 ms, 157 ms | 0 of 95,978 | 1.06 cores, 2,012 MiB | 17.8 s |
| the same, moved to 6 idle cores for the queries | 113 | 269,153 | 79 ms, 3,109 ms | 1,450 of 92,582 | 1.15 cores, 1,565 MiB | 0.64 s |

The 17.8 s fell to 0.37 s on idle cores. The failed scrapes had a timeout of 1.5 s on cores that were oversubscribed
eightfold; there was no run on an idle machine. In every run the alerts named the eight faulty guests and no others.

A fleet graph over an hour of the guests' own series took 0.97 to 1.44 s, and the same graph from a recording rule with
a series for each host took 17 to 22 ms. So the fleet's graphs read recording rules. Its instant panels still read the
guests' series, since they must name guests or count them now, and they are the slowest that remain.

Debian has no Grafana package, so the dashboard's queries have been run but it has never been drawn.

## A scrape of thousands of guests

A trial of 0.7.0 found that a scrape of 2,400 guests took 26 times as long as one of 240. We first suspected the watch on heartbeats, which looks each guest up by name. But with blank regions,
which have three series each, the ratio was 4.7. It showed only once each region had a report: the library's objects for 100,000 series were all built before any was turned into text.
They are now turned into text 2,048 at a time. Here are medians of 15 scrapes, in ms, of a real daemon whose regions each held a copy of one report. The two versions took turns, on 2 cores of a machine that was busy compiling.

| run | 0.7.0: 240 guests; 2,400; ratio | now |
|---|---|---|
| 1 | 13.2; 214; 16.2 | 17.3; 143; 8.3 |
| 2 | 13.5; 123; 9.1 | 13.3; 136; 10.2 |
| 3 | 12.7; 159; 12.5 | 14.5; 124; 8.6 |
| 4 | 13.7; 155; 11.3 | 15.9; 145; 9.2 |
| 5 | 15.2; 175; 11.5 | 14.7; 149; 10.2 |

We never saw 26, and the noise is nearly as large as the gain. `bench/fleet_metrics/at_scale.py scrape`, whose reports keep changing, gave ratios of 8.1, 8.7, 8.7 and 7.9.
What is left is linear, and `perf` puts over a third of it in the library's output stream and `printf`. Writing the text ourselves would save that, but a host of 24 guests takes about 2 ms, so the library stays.

## The agent's version

The report has no spare word, so the version has a record of its own in the region. An agent of 0.7.0 writes none, and after a downgrade it leaves its predecessor's in place. So the record has the agent's id,
and counts only beside a report with the same one. Otherwise the version is `<0.8.0`, which is true of every agent that does not say.

It is three numbers, since text from a guest would reach terminals. As a label even numbers let a hostile guest make a new series at each scrape, so all that are above the daemon's own share one label.

## "stale 13, stalled 14"

`status` showed that on healthy rows. They are two reasons for discarding an exchange, which every guest has, but `stale` is also the status of a dead agent. The host's table now has the version in that column.
A guest's own detail says "late reply" and "slow exchange". The names in the JSON, the metrics and the event logs stay, since programs read them.

## Reboots that no scrape saw

**The problem.** After a host's power cut, the independent check missed `CotimeGuestRebooted` for 5 of its 24 guests. The rule was `resets(cotime_guest_rounds_total[5m]) > 0`.

**The trace.** The kept alerts show two failed scrapes, so 30 s lay between the samples around the cut. All 12 guests on an own oscillator were named at the next evaluation.
Of the 12 on a shared one, only one was, and six more at a later fault. The three misses that we could judge again from earlier rounds were on shared oscillators too.
Such a guest settles at 8 rounds a second, but runs many times as many while it is not SYNCED. So a short, troubled life can count more rounds than the long, quiet one before it, and the count
never seems to fall. The counts themselves were not kept, so we made that happen under a real Prometheus, and the alert stayed silent. The checker was right.

The same reasoning gave two more misses. A host that is away for over 5 minutes leaves no earlier sample in the window. And one dropout before a reboot and one after it are no `increase`.

| option | verdict |
|---|---|
| Export the age of the counts, and alert while it is under 5 minutes | It fires for every first boot too |
| Export a count of boots | A power cut clears it, unless it is flushed to a disk |
| Export the random id with which the counts began, and alert when it changes | Chosen. Agents already report it, those of 0.3.0 too |

The rule looks back for an hour, which is 3.5 million samples an evaluation for 9,600 guests. A day would be 83 million.
