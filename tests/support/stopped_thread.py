"""Hangs one thread of a process, while the others run on."""

import ctypes
import os
from contextlib import contextmanager


@contextmanager
def stopped(thread):
    """That one thread, wherever it happens to be."""
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x40000000
    libc = ctypes.CDLL(None)
    assert libc.ptrace(seize, thread, None, None) == 0 and libc.ptrace(interrupt, thread, None, None) == 0
    os.waitpid(thread, any_thread)
    try:
        yield
    finally:
        libc.ptrace(detach, thread, None, None)
