"""The values that the compiled extension gives out. It fills each tuple by position."""

import enum
import errno
from typing import Final, NamedTuple

UNBOUNDED: Final = 2**63 - 1

# For arrays: the bytes of a stamp, and a reading as `struct` and as numpy describe it.
STAMP_SIZE: Final = 32
READING_FORMAT: Final = "qqiIQ"
READING_DTYPE: Final = [("time_ns", "i8"), ("error_ns", "i8"), ("status", "i4"), ("disruptions", "u4"),
                        ("epoch", "u8")]


class Status(enum.IntEnum):
    UNSYNCED = 0
    HOLDOVER = 1
    SYNCED = 2


class Outcome(enum.IntEnum):
    ON_TIME = 0
    LATE = 1
    UNTRUSTED = 2
    INTERRUPTED = -errno.EINTR


class Reason(enum.IntEnum):
    STEADY = 0
    ENDING = 1
    NOT_SYNCED = 2
    DISRUPTED = 3


class Timescale(enum.IntEnum):
    REFERENCE = 0
    UTC = 1
    TAI = 2


class Limit(enum.IntEnum):
    NONE = 0
    IN_FORCE = 1
    SUSPENDED = 2


class SourceState(enum.IntEnum):
    UNKNOWN = 0
    FOLLOWING = 1
    LOST = 2
    SILENT = 3
    BAD_REPLY = 4
    UNREACHABLE = 5


class Program(enum.IntEnum):
    NONE = 0
    PTP4L = 1
    CHRONYD = 2


class SmpSynch(enum.IntEnum):
    NONE = 0
    LOCAL = 1
    GLOBAL = 2


class Reading(NamedTuple):
    time_ns: int
    error_ns: int
    status: Status
    disruptions: int
    epoch: int


class Wake(NamedTuple):
    outcome: Outcome
    reading: Reading


class Tick(NamedTuple):
    outcome: Outcome
    deadline_ns: int
    missed: int
    reading: Reading


class Notice(NamedTuple):
    reason: Reason
    reading: Reading
    synced_until_ns: int


class Source(NamedTuple):
    state: SourceState
    program: Program
    clock_class: int
    id: int
    offset_ns: int


class Quality(NamedTuple):
    """The word of the host's time daemon and of its grandmaster. None of it is proved."""

    smp_synch: SmpSynch
    clock_class: int
    clock_accuracy: int
    grandmaster: int
    accuracy_ns: int
    unproved_error_ns: int


class _StandingTuple(NamedTuple):
    synchronized: bool
    tai_offset_s: int
    leap: int
    limit: Limit
    leap_at_ns: int
    max_error_ns: int
    estimated_error_ns: int
    age_ns: int
    rate_ppm: float
    steering_limit_ppm: float
    steps: int
    breaches: int


class Standing(_StandingTuple):
    """These two are reached by name alone, so that the tuple keeps its length."""

    source: Source = Source(SourceState.UNKNOWN, Program.NONE, 0, 0, 0)
    utc_dropouts: int = 0
