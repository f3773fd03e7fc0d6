# Drop-ins, and refusals that name their line

## The problems

An operator who edited `guest.toml`, as the manual said, made dpkg stop at a prompt during the next upgrade. And six kinds of bad value were
either accepted or refused with no file and line. `state = false` made a folder named `false`, `state = "~/x"` one named `~`, and `max_unchecked_s = 0` gave a guest that was never SYNCED.

## Drop-ins

Both programs' files are in `/etc/cotime`, and a host can have both. One shared `conf.d` would have made each program meet the other's keys, and an unknown key must be refused.
Tables for each program inside shared files would have given drop-ins another syntax than the main file. So each has its own folder, `NAME.conf.d`.

People will name a file in such a folder `x.conf` as readily as `x.toml`, and a file that is silently ignored is the worst outcome, so both are read.
The files are applied from the last to the first, and a key that has a value is skipped. Flags already worked that way, so there is no merging.

## Refusals

The cause of the first kind was that every TOML value was turned into text and handed to the flag's parser. Now a path must be a string, and only a flag takes true or false.
A number is still accepted for `name` and `identity`, since `name = 7` worked, and refusing it would stop an agent in the middle of an upgrade.

The cause of the second kind was that `metrics`, `reference`, `name` and `cpu` were checked where they were used, long after the file was closed.
Making those checks validators of the flags was the obvious cure, but the sleep hook parses the same file. It would then fail, and a suspend go unannounced, because a PTP device or a CPU
that it does not use was missing. So the parser returns where each setting came from, and those checks run after the hook's exit.

A first version also checked that `state` is a folder. That was taken out before it ran: a disk that hangs would have held up the start, and time must be served first.
A state folder that cannot be used is a shortfall instead.

`max_unchecked_s` must be at least 1. Below the 0.4 s that a guest must be able to ride out it never enters SYNCED, and 1 is the least that the tests run.
A wide envelope can also keep a guest out of SYNCED, but it is a true statement about a poor oscillator, and the HOLDOVER bound is still of use. It is accepted.

A `name` or `identity` is kept as typed, so `name = 1.10` is `"1.10"`. A drop-in must be a plain file, or a link to one or to `/dev/null`, since [a pipe would hang the start](bugs/fifo-drop-in-hangs-start.md).
