# Folders that show the parts

## The problem

`src` had 24 sibling folders. A newcomer could not see that `sync`, `ptp` and `rounds` are the time service, or that `host` held 70 files of five different jobs.
The build checked that no two folders link each other, but their order was only a table in the manual.

## Options

| option | folders in `src` | verdict |
|---|---|---|
| Merge the folders into about ten libraries | 10 | Not built. libcotime must not link the agent's writer, nor the servo anything that reads a clock, and the tests of those boundaries look at each library's symbols |
| Nest them, with `vm` under `tools` and `monitor` under `storage` | 10 | The daemon links `vm` for launch records, and the tools do not link the daemon, so `tools` would have to come before `daemon`. `monitor` stores nothing |
| **Nest them, with `hypervisor` and `monitor` as parts of their own** | 12 | Chosen. The parts then have one order, which the build checks |
| Make each of the daemon's five folders a library too | 12 | Not built. They share the options and the table of ports, so that is a redesign and no move |

Every library, namespace and header keeps its name, so only paths changed. `cotime::host` lives in `daemon`, and `cotime::guest` in `agent`, until later work touches them.

## What the order found

`publish` linked `monitor`, a later part, and included nothing from it. It had that link only for the logger, and now names the logger itself.

## Tests

`tests` has the same folders. The tests of bridges, cycles and waits moved from the clock's program to the library's. `packaging` and `support` kept their places, since outside checkers import their modules.

The patches in experiments/ name the commits that they apply to, and keep the old paths. The journal's paths were rewritten, so that they lead somewhere.
