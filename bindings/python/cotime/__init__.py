"""A guest's clock, with a proved bound on its error. cotime.h says what each call promises."""

from cotime._native import Bridge, Clock, Cycle, Stamp, Watch
from cotime._values import (READING_DTYPE, READING_FORMAT, STAMP_SIZE, UNBOUNDED, Limit, Notice, Outcome,
                            Program, Quality, Reading, Reason, SmpSynch, Source, SourceState, Standing,
                            Status, Tick, Timescale, Wake)

__all__ = ["READING_DTYPE", "READING_FORMAT", "STAMP_SIZE", "UNBOUNDED", "Bridge", "Clock", "Cycle", "Limit",
           "Notice", "Outcome", "Program", "Quality", "Reading", "Reason", "SmpSynch", "Source",
           "SourceState", "Stamp", "Standing", "Status", "Tick", "Timescale", "Wake", "Watch"]
