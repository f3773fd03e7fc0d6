# `cotime top`

## The problem

`status --watch` cleared the screen and printed a table of eleven columns. At 80 by 24 that wrapped and scrolled away, it had no order, and it ignored `q`. Nothing showed more than one host without a Prometheus.

## The design

A host's regions and a host's metrics are both read into one small model, and one function gives the reason for a guest's trouble. A test feeds the same conditions through both ways, and compares them.
The layout does no I/O, so its tests compare whole lines.

| part | choice | what lost |
|---|---|---|
| the source for other hosts | The metrics, which 0.7.0 has too | A JSON page would be easier to read, but a fleet is most worth watching in the middle of its upgrade |
| HTTP | Boost.Beast, which the daemon already uses, and which is only headers | Debian's libcurl needs TLS and Kerberos libraries, which the static `cotime` would have to link. cpp-httplib needs a thread for each host |
| the terminal | ncurses, without wide characters | Debian 12 has no FTXUI. True names are ASCII, so every other byte is shown as `\xNN`. That also disarms controls and changes of direction, and makes a byte a column |
| the text format | Our own reader, of 16 series | Debian has no C++ library that reads it |
| name look-ups | A detached thread for each | Asio's share one thread, and its exit waits for them, so one slow name would hold up all |

One thread moves bytes, and the main one unpacks and reads them. Otherwise a reply could run out of time while it waited behind 400 others.

**9,600 rows are no glance.** So among several hosts, each one's SYNCED guests share a row. Margins are compared in whole seconds, or the rows would change places at each update.

**The timeout** is the whole cost of a hung host to `--once`. A sound daemon holds its reply for up to 0.53 s when it first meets a silent agent, so it cannot be much shorter than the default of 0.8 s.
The live view does not wait, and draws each host as it answers.

**A series has at most 64 labels.** Without that limit, a small gzipped reply of 15 million empty labels took 888 MB.

## Measured

`bench/fleet_metrics/at_scale.py top` times `--once` on hosts of 24 guests. These are three runs of seven calls, with the mock hosts on the same 2 cores, on a busy machine.

| hosts | medians | worst |
|---|---|---|
| 389 sound ones | 176, 172 and 175 ms | 213 ms |
| those, ten that hang and one that sends nonsense | 822, 821 and 820 ms | 834 ms |

The first version of that benchmark ran 389 real metrics services on those 2 cores. Rendering their pages took about a second of CPU, and four sound hosts ran out of time. A real fleet renders on its own machines,
so the benchmark now replays one real page. It also shows the price of the short timeout: a host that is starved of CPU shows as not answering.

## What looking at it changed

In an xterm, `127.1.1.100` came before `127.1.1.11`, so numbers in names now sort by value. A property test found that a terminal with no columns made the layout throw.
The test of the screen first sent SIGWINCH to have it repainted, and never saw the whole line that it waited for. Ctrl-L now repaints it, as users expect anyway.
