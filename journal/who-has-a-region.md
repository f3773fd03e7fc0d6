# Who still has a region

**The problem.** Six bugs came from one gap. A region that had lost its name might be in a paused VM, in an idle application, or in nobody, and the folder looked the same each time.
So a live guest passed for one that had stopped, `mark` missed it, `provision --remove` deleted what was in use, and dead regions kept their ports.

| witness | verdict |
|---|---|
| A write lease, taken by the daemon | Built. It covers every user and container, and needs no privilege |
| A search of /proc | Built, for losses that no daemon saw. It takes root, and a view of every process |
| inotify's `IN_DELETE_SELF` | On paper. It needs no descriptor, but goes by names, and a VM's region has two |
| QEMU's command line | On paper. It misses a device that was plugged in, and any application |
| The daemon tries the lease on every region at each tick | On paper. A non-blocking `open` that meets a lease fails, and that is how agents and `mark` open regions |

We had thought that all the daemon's threads must first let go of the mapping. They need not: a mapping that was made by the leasing descriptor is no second opener.
So the daemon keeps that descriptor, and asks only about a region that has lost its name, when its ports are full, or when a command or a starting agent puts the question.

What it learns goes into `daemon.lock`: which guests may still have a lost region, and which are known not to. That outlasts the daemon, and a process's agent can read it.

## What went wrong on the way

A tester of the first version found it too ready to doubt, and once not ready enough.

- A `status` that had the old region for a moment made a relaunched guest unknown, and the doubt passed from each life to the next. The agent now keeps asking the record.
- After an upgrade the record is not complete, so no relaunch was cleared. A region that came free now clears its own guest.
- A process that left in an outage, or a lost ring, made the whole host unknown until its boot. Only a VM's region does that now.
- Where the kernel gives no lease, the guest counted as seen to leave, and its dropout was hidden.

Root's search first repeated, with no rest, until a pass found no new process. On a busy machine none did, and the load passed 200 while 320 relaunched guests searched. It now makes three passes, and rests in proportion to the number of guests.

**Cost.** One descriptor for each guest. Where neither witness can speak, time is unknown that used to be good: see [late followers](bugs/audit-misses-a-late-follower.md).
