"""Counts the wake-ups of a parent and a child that wait on one watch for a second. Each should get 10.

    bench/with-clock build python3 experiments/inherited_watch/two_checkers.py
"""

import os
import select
import time

import cotime


def check_for(watch: cotime.Watch, loop: select.epoll | None, seconds: float) -> int:
    checks, end = 0, time.monotonic() + seconds
    while (left := end - time.monotonic()) > 0:
        if loop.poll(left) if loop else select.select([watch], [], [], left)[0]:
            watch.check()
            checks += 1
    return checks


def trial(name: str, with_epoll: bool, childs_seconds: float) -> None:
    with cotime.Clock() as clock, clock.watch(0, 100_000_000) as watch:
        loop = select.epoll() if with_epoll else None
        if loop:
            loop.register(watch, select.EPOLLIN)
        if (child := os.fork()) == 0:
            checks = check_for(watch, loop, childs_seconds)
            time.sleep(1 - childs_seconds)
            os._exit(min(checks, 255))
        time.sleep(0.01)
        checks = check_for(watch, loop, 1)
        print(f"{name}: parent {checks}, child {os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])}")


trial("select", False, 1)
trial("epoll from before the fork", True, 1)
trial("the same, and the child stops checking", True, 0.05)
