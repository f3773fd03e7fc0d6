# Where the manual disagreed with itself

A reader who listed every promise of 0.6.0 found twenty places where two documents differed, or where no test could be written from the words.
Each was checked against the code, and settled for the stronger promise. Where the code falls short of that, the promise stays and the README lists a bug.

## The stronger promise holds

| subject | the weaker text | now |
|---|---|---|
| Threads on one handle | They could differ by 66 µs, and the header promised order only to a thread | No handle reads below its last reading. Its threads share their exact last time |
| What `disruptions` counts | The header and the glossary left out the reference or lost files | All count. So the list of what shortens `cotime_synced_until` is whole |
| A deleted region | The manual page asked for a shutdown | Any launch will do |
| Drop-in settings | The manual pages had only `*.toml` | `*.conf` is read too |
| A restart of the agent is safe | It finished an upgrade from 0.5.0 under running applications | [It never does](../bugs/any-stop-finishes-the-upgrade.md). The guide's steps send such a guest to its own section |

## The stronger promise stays, and a bug is listed

| promise | what falls short |
|---|---|
| SYNCED readings are in order, whoever takes them | An observer's, after a jump back that nobody announces. That also breaks an assumption |
| `good` means that every application was SYNCED | The cases under "What `good` does not cover", in the audit's page |
| SYNCED returns in 3 s on a host with no idle core | 64 busy guests to a core, loops of 80%, and 3 µs of jitter. The exception for overload was not widened to take them in |
| A guest recovers when its device is back | [One that is plugged in again](../bugs/replugged-device-is-blank.md) with no mount namespace, or after a clone's launch |
| A stamp keeps its bound at any age | A lost region or a cut page. The library's page now also gives the limit of 16 wrong stretches, which a page of fixed size must have |

## The stronger text could not be true

| subject | why | now |
|---|---|---|
| An epoch's id never comes back after a revert | A revert restores all that the guest remembers, and the first epoch's id must be the same in every guest | Drawn ids do not come back. The timescale's own can, as the internals say |
| `deadline_ns` always rises within an epoch | Ticks on UTC must follow a UTC that is set back, or else stop for as long | The library's page names that case |
| Cycles ride out a restart of the daemon | With no daemon, UTC's bound must grow by the steering limit | For as long as their bound lasts |
| SYNCED is any bound of 1 µs | A status that followed the bound alone would flap, and stop machines | SYNCED implies that bound. The glossary links the rule for entering |
| The last round is at most 125 ms old | Nothing can make a scheduler run the agent | That is the default gap, and `stale` is 0.4 s beyond it |
| A turn costs a controller 25 µs | The kernel's switches come on top, and were measured at over 50 µs | Both texts say so. Linux's own stop is 50 ms, its default throttle |

## Plain errors

- A bridge's limit of 0 is 500 ppm for the raw clock, and 22.6% for the others.
- A scenario's defaults are not an installation's. The page names the two keys that differ. `sync_hz = "auto"` can fall to 8 in a crowd.
- The README's figures must be those of the released code, and a boot's time belongs to one method.
- Nobody had run 512 guests beside real-time loops, so 0.6.0's changelog should not have claimed it.

## Words that became figures

| words | figure | from |
|---|---|---|
| flooding the daemon | 59 rounds in 100 ms, or rounds twice as close as before | the simulator's judge |
| overshoot that a hidden delay excuses | half of that delay | the same |
| how long a shared oscillator rides out 4 µs of hidden delay | eight times its clean run | virtual runs of four guests: 25 s after 3 s, 81 to 84 s after 10, and 166 to 174 s after 20 |
| later automatic saves, and the daemon's limit | 8 s to 10 minutes; 100 at once, then 4 a second | the code |
| root never waits long | 2 s for a lock | the code |
| recent scrapes | 2 minutes | rules.yml |
| the defaults of `cotime run` | 10 µs and 1 µs | the code |

"Hardly ever run at the same moment" and "loses much of its CPU time" have no share that could be given, since the same share does no harm in short pieces. The exception now needs gaps of over 400 ms, the outage that a guest must ride out. Shorter ones excuse nothing.
