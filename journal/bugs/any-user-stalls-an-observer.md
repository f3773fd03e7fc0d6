# Any user could stall an observer's read

**Found by** the tester of the [trail](member-reads-below-an-observer.md), which brought it.

**How it showed.** A user with no rights kept freeing the trail's page with `MADV_REMOVE`, at a low priority on a busy core. A real-time observer with locked memory took 285 page faults in 9,329 reads, and the longest read lasted 22 ms. Otherwise it took none, and 33 µs.

**Cause.** All users shared one trail. Whoever can write shared memory can free its pages, and a fault then waits for that caller.

**Fix.** The agent makes eight more trails, and gives one to each user who asks for a loan and is no member. Only that user can write it, so nobody else can free it or wipe it.
A roster that only the agent can write says whose each is, since an owner could pass its segment on to a victim. Every handle attaches all of them at its opening, so they outlast the agent and their users.

**Elsewhere.** A user who is no member can write no other memory that a read touches: the page, the ceiling, the region and vmclock are read-only to it.

**Open** in two cases, each of which takes a hostile user.

- Between a marker with no date and the agent's next look, every read looks at all trails. Those readings have no bound.
- From the ninth user on, observers share the common trail. So do all, if an eighth of the system's segments were taken when the agent started, as in a crowd of over 50 process guests.

The first cannot be closed with the agent down. A member must then learn what a later observer has read, from memory which that observer's user can write, and so free.

| option | why not |
|---|---|
| Seal a memfd against holes | That seal also forbids new writable mappings, so each handle would need its own. They end with their agent |
| Make a trail when its user first comes, and attach it at the marker | It would end with its last observer while the agent is down. A member may have taken on a seccomp filter by then |
| Give the ninth user no trail | Time would go back in plain use |
| Take a trail back from a user who has left | Nothing revokes a mapping |
| Undo the trail | Time would go back in plain use, by 130 ms at a migration and by seconds in an outage |

**Cost.** A guest takes ten segments where it took one, and an opening makes 20 calls to attach them.

**Tests.** `UsersTrails.CannotBeFreedByAnotherUser` and `UsersTrails.KeepOrderForAnyNumberOfUsersThoughTheyAndTheAgentHaveLeft`. `UsersTrails.StallNobodyAtAMarkerWithNoDate` and `UsersTrails.NorAUserWhoCameWhenAllWereTaken` are expected to fail.
