# One rule for lost files

## The problem

The page before the ceiling had five mechanisms for a lost page or region: a copy of the last entry in `PATH.last`, a second in `PATH.lost`, a handover, old pages that the agent stopped and then raised in each round, and ties that were inherited.
Each worked out how far readers might have got. With the writer, that was 1,700 lines in `src/clock/publish`, and testers kept finding sequences that passed between them. See [page-and-region.md](page-and-region.md).

## The rule

The [ceiling](ceiling.md) says how far members have got. So the agent ends the old files, and makes new ones in a new epoch, no lower than any ceiling that it can still see. A handle follows, and brings its mark.

These were tried beforehand, on a prototype or on paper:

| option | why it lost |
|---|---|
| System V memory, which nobody can cut or delete by name | Containers would need the host's IPC namespace. An agent that is PID 1 takes it along, and killed programs leak segments |
| A sealed memfd, held by a keeper process | The keeper dies with its container or unit, and every opening needs it |
| A loss is final until the application opens the clock again | It breaks programs that follow the manual, and leaves a handle SYNCED on lost files for 30 s |

## Details that were not obvious

| question | answer |
|---|---|
| In which order do the new files get their names? | The ceiling first, once it holds its time. The next agent then finds a ceiling that is high enough, whenever this one dies. It ends whichever ceiling has the name, even if the page names another |
| Whose time is a lone ceiling's? | Its file has a note of the boot, the epoch and the timescale. Without the boot, a folder on a disk would hold the next boot's clock up |
| A whole page, beside a ceiling that names another generation: which is wrong? | Our first answer was the page. Eight random bytes pass for a ceiling once in four, and one such test put the clock 76 years ahead. The note now has the generation too, written after each publication. A word that names neither that nor the next is rubbish |
| Which thread replaces the files? | The main one, under a mutex that the timing thread only tries. The timing thread could do it without one, but it may sleep for a second, and the main thread cannot end the old ceiling under a writer that would carry on |
| What does a round do between the loss and the new files? | Nothing. We first let it steer, against a clock that was said to have no bound. The policy then left SYNCED, and the new page showed that with no disruption. The simulator found it twice in nine live runs, up to 7.9 s before the promised time |
| Nothing is left but the region | The new page gets its name at the first exchange, and old handles read on meanwhile. If a marker came in an outage of the daemon they are standing, so the clock starts from its date at once. Starting from any older time would make running handles stand |

## What it costs

- A handle that cannot follow goes in steps. At first it stood still, unless it saw the host. [The agent now raises its ceiling](ceiling.md#after-it-was-put-in-place).
- A handle that follows has a private epoch for a moment, so an application sees more ids than before. A recorder with room for 32 in a guest ran out within a minute of drawn faults.

## What a handle can see

A handle takes its files for lost if they are ended, cut short or written over, or if the region is claimed for another page.
If the agent and the daemon have both been silent for half a second, nobody may be there to tell it. It then looks at the path every 20 ms, or four times a second while it is SYNCED.

A handle with a bound then asks whether its region still has its name. If not, no marker could reach it, so it counts a disruption, and has no bound until an agent publishes again. It thus stays SYNCED on lost files for up to 0.75 s.

| At the opening, the region | It counts as lost if |
|---|---|
| had a path that led to it | that path now leads to nothing, to another file, or to a deleted one. If the handle may no longer search the folder, `/proc` must show the region deleted |
| was hidden | the page's path fails that test, or `/proc` shows the region deleted |
| was a device | never, since the host needs no name to mark it |

A handle cannot tell its own mount or `chroot` from a mount for everybody. So a program that hides these files from itself should do so before it opens the clock.
A loss that it cannot see leaves it SYNCED until its bound lapses: under a filter that fails the look, by a mount that its namespace does not get, or of a hidden region that `/proc` does not show deleted. `cotime mark` [reaches it or exits 1](../docs/internals/clock-page.md#limits).

A seccomp filter may kill a process for opening a socket, and a thread can count its filters but not read them. So a read asks the agent for its files only in these cases:

- The thread has no filter.
- It has the very filters under which `cotime_open` asked. That is known of the opening thread, and of others only if they inherited those filters.
- It has only the filters that the program was started with, and is refused the region for want of permission, as after dropping root.
- `cotime_open` asked, and `/proc` was hidden then too.

Any other handle keeps the region that it has mapped, and its reads are all careful ones from then on. It [cannot follow to a new region](bugs/handle-that-dropped-root-never-follows.md).

A handle comes back to its old epoch if the file was made whole again, with its claim, before the agent saw anything amiss.
