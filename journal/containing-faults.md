# Keeping one resource's trouble to itself

**Superseded in part** by [upgrades from 0.7.0 only](upgrades-from-0.7.0.md), so regions of 0.2.0 are no longer provided for, and by [an idle agent's wake-ups](idle-agent.md).

Each of these stopped a whole host's time, or made a healthy program look dead. `tests/daemon/test_resources.py` has a test for each.

| Fault | Cause | Fix | Not chosen |
|---|---|---|---|
| SIGBUS with `/dev/shm` full | Regions were sparse files, and the first touch of a hole had no page | Reserve the used part at creation, and populate every mapping, which turns the signal into an error | Reserving whole files: 1 to 32 MiB each, for 20 KiB that are used |
| SIGBUS after a file is cut short | Whoever can write a region can truncate it | The handler maps private zeros over the page; the main thread drops the guest, or maps the file again | Sealing, which only works on a memfd, and QEMU needs a path |
| No guest admitted while the log is blocked | The main thread wrote to it | A logging thread with a bounded queue that drops the oldest | A non-blocking standard error, whose flag other processes share |
| The agent dies at a file-size limit | SIGXFSZ | Ignore it, so that the write fails | |
| Six idle connections stop scrapes | The HTTP server had a thread for each connection, and two threads | One asynchronous thread (Boost.Beast), and the oldest connection makes way | More threads, which only moves the number. We lost gzip with the old server |
| 100 idle connections make the agent look dead | A full table refused the newcomer | The client that has been silent the longest makes way | |
| SIGSEGV on a 240 KB TOML file | The limit of 1,000 dots was for each line, and inline tables add lines' depths together | A limit on the whole file, of dots beyond 32 a line | Counting every dot, which would refuse long scenarios for their decimal numbers |

**Idle threads.** With 24 guests at 8 rounds a second, the agents' main threads took 2.2% of a core for ten ticks a second, and their stores 1.3%, beside 2.8% for all timing threads.
An agent now ticks every 0.9 s, which still finds a lost file within a second. A service that needs more says so, and the timing thread rings an eventfd after a disruption. That gave 27 wake-ups
a second and 0.8% for the 24, on a busy machine, and 0.5% in one later run, once the two files in `/sys` were kept open. A wake-up still costs 0.2 ms there, presumably
in cold caches, since its twenty system calls are all cheap.

inotify would find lost files at once and for nothing, but a user may have only 128 instances by default, and a host may have 256 guests that are processes.

**Regions of 0.2.0.** Converting them in place would keep a running VM's mapping alive, but its old agent would go on writing the old layout over the new one, and a VM that the new hook did not launch
is unvouched until it is restarted anyway. So the daemon raises the old alarm, which leaves old readers unbounded, and puts a new file in its place. Merely deleting it would not do: an old agent that is a process makes its region again.
