"""The rate of this machine's TSC, which an emulated VM's shares."""

import ctypes
import functools
import mmap
import time


@functools.cache
def tsc_khz():
    code = mmap.mmap(-1, mmap.PAGESIZE, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    code.write(bytes.fromhex("0f31 48c1e220 4809d0 c3"))  # rdtsc; shl $32, %rdx; or %rdx, %rax; ret
    read_tsc = ctypes.CFUNCTYPE(ctypes.c_uint64)(ctypes.addressof(ctypes.c_char.from_buffer(code)))

    def bracket():
        before = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        ticks = read_tsc()
        return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) - before, before, ticks

    # The narrowest of many is one that nothing has interrupted.
    _, began_ns, first = min(bracket() for _ in range(1000))
    time.sleep(0.1)
    _, ended_ns, last = min(bracket() for _ in range(1000))
    return round((last - first) / (ended_ns - began_ns) * 1e6)
