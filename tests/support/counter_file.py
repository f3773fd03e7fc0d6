"""A counter file that runs at the TSC's own rate, as a hypervisor would supply one."""

import mmap
import struct

TICK_SCALE_IN_PAGE = 64
OFFSET_IN_FILE = 32
BOOTS_IN_FILE = 40


class CounterFile:
    def __init__(self, path, page):
        """`page` is the clock page of a guest that reads the TSC, and has measured its rate."""
        [scale] = struct.unpack_from("<Q", page.read_bytes(), TICK_SCALE_IN_PAGE)
        path.write_bytes(struct.pack("<8sQQQq24xqQ", b"COTCNTR1", 0, 62, 1, 0, 0, scale))
        self.path = path
        self.flags = ["--counter", path, "--pauses-are-marked"]

    def jump(self, nanoseconds):
        self.add(OFFSET_IN_FILE, nanoseconds)

    def count_a_boot(self):
        self.add(BOOTS_IN_FILE, 1)

    def add(self, place, amount):
        with self.path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
            with memoryview(mapped).cast("q") as words:
                words[place // 8] += amount
