# Few accesses to the regions, and none that locks

## The problem

A VM's mapping of a region may be uncached. Each access then costs about a microsecond, and a locked one locks the bus for every core of the host. 0.2.0 claimed ring
tickets with a locked increment, and took a hurried frame's line with an exchange: four bus locks a round, or 12,000 a second from 24 guests.

We have no such machine, so nothing here is a timing. We counted instead: the pages are protected, and each instruction that faults is noted and then run as a single step (`tests/support/access_trap.h`).

## Counts

On both paths, with each reply there at the first look.

| accesses | 0.2.0 | now |
|---|---|---|
| `cotime_now` | 3 | 1 |
| a stamp | 3 | 2 |
| an exchange on the lane; on the ring | 38; 42 | 19; 21 |
| the eight exchanges of a round | 314 | 158 |
| the rest of the round: host's news, booking, report | 64 | 61 |
| the page's writer, looking for markers | 6 | 27 |
| a round in all | 384 | 246 |
| of those, locked | 4 | 0 |

Moving 16 bytes at a time halved an exchange. The report has grown by as much as that saved on it, and the writer now looks for a marker around every step of a
publication. At 8 rounds a second in place of 128, a settled guest makes 25 times fewer accesses.

## The ticket

| option | judgement |
|---|---|
| A locked increment | Locks the bus. |
| A slot for each guest | Not built. There are 64 slots and up to 4,096 guests, and other traffic needs tickets anyway. |
| A load and a store | Chosen. Two senders may draw one ticket, and a message is then lost, which the protocol already survives. The Spin model covers it. |

## What we missed

The first test trapped only the timing thread. A guest that wakes from its own suspend raises its own marker from another thread, and did so with the host's
compare-and-swap. A plain store of the whole word could undo an alarm that the host was raising, so it now stores the marker's low 32 bits alone.
