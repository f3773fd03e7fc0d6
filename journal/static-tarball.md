# A tarball for any image

## The problem

A vendor's image has no apt, and seldom our glibc. A trial had shown that an agent linked with `-static` is SYNCED beside nothing but busybox. Three things were left: to build it without a second compile in CI, to ship a library, and to find what a static glibc cannot do.

## How it is built

| option | verdict |
|---|---|
| musl | lost. 12 of the library's 56 files do not compile against it |
| a second build, with fmt and spdlog from their headers | lost. It compiles the agent and the command again, and the result is code that no other test runs |
| an option that makes the ordinary targets static | lost. Debian has no archives of fmt, spdlog and toml++, so their imported targets would need rewriting. Only ccache would save the compile |
| link the ordinary build's objects once more | chosen. It costs two links and one small file |

The targets' dependencies are walked, since a list written by hand would go stale. That found ncurses by itself when `cotime top` came, but missed zlib, whose imported target names its file under another property.

libpcap's archive refers to D-Bus, which refers to libsystemd, of which Debian 12 has no archive. We only write capture files, so two empty functions keep that back end out.

## The library

A plain archive of our objects would need the application's libstdc++ to be as new as ours, and would show it every inner symbol. So it is one partly linked object, with its own libstdc++ and only the C interface global.

**We first linked it with `--gc-sections`,** which gave 0.6 MB against 3.5 MB. But a partial link does not know that `__start_cotime_skipped` keeps a section. The table of instructions that may meet a lost page had shrunk from 3,664 bytes to 8.
Programs would have read the clock correctly, and then died if its file was cut short under a seccomp filter. We saw it only by reading the archive's undefined symbols. A test now compares the table with the shared library's.

An application's own `--gc-sections` then failed under lld, which does not keep a section for its `__start_` symbol either. So the partial link defines both ends itself.
We did not mark the table as retained in the source, since a row that lacked the mark would be dropped in silence.

## What a static glibc cannot do

It does try to load modules, from wherever the image has them, and one of another glibc may crash it.

| need | now |
|---|---|
| users, groups and hosts | glibc has had the `files` and `dns` services inside it since 2.34. The programs choose those, whatever nsswitch.conf says. The test's image names only `ldap` |
| libvirt, and the fault module | `dlopen` fails, with a message that names the tarball |
| encodings of XML | only UTF-8 is converted. The rest get the usual advice to save as UTF-8 |
| `cotime run` opened libc to get an unpreloaded `clock_gettime`, and asked the loader where libcotime lies | neither works in a static command. It uses its own function, and its own prefix |

## Which programs `cotime run` can serve

Comparing versions ourselves would mean finding the program's libc as its loader does, through RUNPATH and the cache. So we ask that loader, with `--list` and the library preloaded, which runs nothing.
`LD_TRACE_LOADED_OBJECTS` lost, since a loader that does not know it would start the controller. A loader that is not glibc's is refused untried.
We first told them apart by name, which refused a real glibc whose loader is called `ld.so`. We now look in the file for glibc's symbol version `GLIBC_PRIVATE`.

## Without udev

Nothing was needed. devtmpfs makes the node, the agent searches `/sys`, and `mount-region` already loaded the modules. On PREEMPT_RT the first try failed, because ext4 has the kernel run `/sbin/modprobe` for crc32c, and our image had no `/sbin`. The guide now says so.
