# The field's words in the source

## The problem

A review of 0.7.0 found the source full of private words, such as *bequest*, *lookout* and *understudy*. A reader who knows chrony or linuxptp could not guess them, and some meant several things.
`Look` named five types and `Sighting` four. *Loan* meant both a raised priority and descriptors passed over a socket.

## Options

We weighed these by reading, and built only the last.

| option | verdict |
|---|---|
| Keep the names, and add a glossary | Each reader would have to learn it, and one word would still name five types |
| Replace each word with one other, everywhere | A *look* was a snapshot in one place, a sample in another and a poll in a third. One new word would be as vague as the old |
| **Name each thing for what it is** | Chosen. Only identifiers, comments and the names of source files changed |

## The names

Older journal entries and the experiments keep the old words. This table translates them.

| was | is | in `src/` |
|---|---|---|
| look | `ClockSnapshot`, `GuestSnapshot` | `clock/page`, `storage/events` |
| look | `SystemClockSample` | `daemon/utc` |
| look, glance | a poll, wherever something is checked again and again | `servo/rounds/polling.h`, and elsewhere |
| glance | `read_without_region` | `clock/page/unbounded_reading.h` |
| sighting | `ArrivalSample`, `TscSample`, `ReferenceRate::Sample`, `GuestSample` | `protocol/ptp`, `daemon/reference`, `storage/events` |
| bequest, keepsake, remains | `SavedClock`, `SavedState`, `LostClock` | `clock` |
| inquest, omen | `BoundChecker`, `BoundEffect` | `clock/page` |
| the cycles' board, and a rhythm on it | `CycleTable`, `SleepPattern` | `clock/page` |
| courtesy | `HousekeepingPacer` | `agent` |
| precedence, loan, head start | `ResponderBoost`, `MainThreadBoost`, `StartupBoost` | `daemon/serve` |
| the rescuer's loan | a boost | `common/rescue` |
| crew, post | `ResponderGroup`, and a `Slot` in it | `daemon/serve` |
| lookout | `ReferenceMonitor` | `daemon/reference` |
| shift | `StandbySession` | `daemon/standby` |
| desk | `SharedWriterState` | `daemon/utc` |
| parcel | `QueuedMessage` | `common/platform` |
| prospect | `NextTick` | `library/api` |
| roll | the guest count | `storage/events` |
| imprint | `Fingerprint` | `storage/store` |
| board, tape, stage, siding | `SharedState`, `RingBuffer`, `InjectorContext`, `DelayQueue` | `sim/injector` |
| cast, conductor, understudy | `Machines`, `FaultScheduler`, a spare process | `sim/live` |
| hearing, inquest | `CheckContext`, `DropoutAnalysis` | `sim/judge` |

The library of `cotime run` has [its own list of words](../src/library/run/README.md).

## What stayed

- Whatever users see or programs store. So the guest count's file is still `events/roll`, and the manual calls it the roll. The log still says that a standby is *briefed*, so the code does too.
- *Loan*, which now means only the descriptors that an agent lends to an application.
- Terms that the field has no word for, and that the manual defines, such as *ceiling*, *marker*, *trail* and *vouch*.
