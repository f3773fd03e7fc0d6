"""A guest's clock, with a proved bound on its error. cotime.h says what each call promises."""

import ctypes
import enum
import errno
import operator
import os
import weakref
from collections.abc import Sequence
from typing import Final, NamedTuple

from cotime._library import RawReading, Stamp, library

__all__ = ["UNBOUNDED", "Clock", "Outcome", "Reading", "Stamp", "Status", "Wake"]

UNBOUNDED: Final = 2**63 - 1


class Status(enum.IntEnum):
    UNSYNCED = 0
    HOLDOVER = 1
    SYNCED = 2


class Outcome(enum.IntEnum):
    ON_TIME = 0
    LATE = 1
    UNTRUSTED = 2
    INTERRUPTED = -errno.EINTR


class Reading(NamedTuple):
    time_ns: int
    error_ns: int
    status: Status
    disruptions: int
    epoch: int


class Wake(NamedTuple):
    outcome: Outcome
    reading: Reading


def _typed(raw: RawReading) -> Reading:
    return Reading(raw.time_ns, raw.error_ns, Status(raw.status), raw.disruptions, raw.epoch)


def _check(result: int, path: str | None = None) -> None:
    if result < 0:
        raise OSError(-result, library.cotime_strerror(result).decode(), path)


def _int64(value: int) -> int:
    """ctypes would drop the upper bits in silence."""
    if not -UNBOUNDED - 1 <= operator.index(value) <= UNBOUNDED:
        raise OverflowError(f"{value} ns does not fit in 64 bits")
    return value


class _Handle:
    """Closes once nothing refers to it, so Clock.close cannot pull it from under another thread's call."""

    def __init__(self, path: str | None) -> None:
        if path is not None and "\0" in path:
            raise ValueError("embedded null byte")
        self._as_parameter_ = ctypes.c_void_p()
        encoded = None if path is None else os.fsencode(path)
        _check(library.cotime_open(encoded, ctypes.byref(self._as_parameter_)), path)
        weakref.finalize(self, library.cotime_close, self._as_parameter_).atexit = False


class Clock:
    """Opens the page at `path`, else $COTIME_CLOCK, else /run/cotime/clock. Threads may share it."""

    def __init__(self, path: str | os.PathLike[str] | None = None) -> None:
        self._open_handle: _Handle | None = _Handle(None if path is None else os.fspath(path))

    def close(self) -> None:
        self._open_handle = None

    def __enter__(self) -> "Clock":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def now(self) -> Reading:
        return _typed(library.cotime_now(self._handle))

    def wait_until(self, deadline_ns: int, tolerance_ns: int, max_error_ns: int) -> Wake:
        """Other threads run meanwhile. The reading is from before this one got the interpreter back."""
        woke = RawReading()
        limits = _int64(deadline_ns), _int64(tolerance_ns), _int64(max_error_ns)
        result = library.cotime_wait_until(self._handle, *limits, woke)
        if result != Outcome.INTERRUPTED:
            _check(result)
        return Wake(Outcome(result), _typed(woke))

    def stamp(self) -> Stamp:
        stamp: Stamp = library.cotime_stamp_now(self._handle)
        return stamp

    def convert(self, stamps: Sequence[Stamp]) -> list[Reading]:
        readings = (RawReading * len(stamps))()
        library.cotime_convert(self._handle, (Stamp * len(stamps))(*stamps), len(stamps), readings)
        return [_typed(reading) for reading in readings]

    def to_utc(self, reading: Reading) -> Reading:
        return self._translate("cotime_to_utc", reading)

    def to_tai(self, reading: Reading) -> Reading:
        return self._translate("cotime_to_tai", reading)

    def _translate(self, function: str, reading: Reading) -> Reading:
        result = RawReading()
        _check(getattr(library, function)(self._handle, RawReading(*reading), result))
        return _typed(result)

    @property
    def _handle(self) -> _Handle:
        if (handle := self._open_handle) is None:
            raise ValueError("the clock is closed")
        return handle
