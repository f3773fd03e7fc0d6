"""The course of a host's system clock under a time daemon, worked out before the run.

The machine's CLOCK_MONOTONIC_RAW stands for the host's crystal. Against that crystal the grandmaster is up to
30 ppm off, and wanders. A PI servo with phc2sys's default gains measures the offset once a second, through
noise. While the grandmaster is lost it keeps its last frequency, and afterwards it slews the drift away.
"""

import random
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path

STEP_NS = 10**9
KP, KI = 0.7, 0.3
CRYSTAL_PPB = 30_000
WANDER_PPB = 3  # In each step, at random.
NOISE_NS = 30
LOCKING_STEPS = 100
LIMIT_SPAN_STEPS = 10  # steering_limit_ppm is about any 10 s.


@dataclass(frozen=True)
class Course:
    start_ns: int
    lost: range  # The steps with no grandmaster.
    rates_ppb: list[int]  # Of each step, against the crystal.

    def most_steered_ppm(self) -> float:
        spans = (self.rates_ppb[step:step + LIMIT_SPAN_STEPS + 1] for step in range(len(self.rates_ppb)))
        return max(max(span) - min(span) for span in spans) / 1000

    def write(self, path: Path, monotonic_less_raw_ns: int, booted_utc_ns: int) -> None:
        """As bench/cell/steered_clock.h reads it."""
        gains = accumulate(self.rates_ppb, initial=monotonic_less_raw_ns)
        lost = [self.start_ns + step * STEP_NS for step in (self.lost.start, self.lost.stop)]
        path.write_text(" ".join(map(str, [self.start_ns, STEP_NS, booted_utc_ns, *lost, *gains])))


def steer(draw: random.Random, start_ns: int, steps: int, lost: range) -> Course:
    grandmaster_ppb = integral_ppb = rate_ppb = draw.uniform(-CRYSTAL_PPB, CRYSTAL_PPB)
    offset_ns = 0.0
    rates: list[int] = []
    for step in range(-LOCKING_STEPS, steps):
        if step not in lost:
            measured_ns = offset_ns + draw.gauss(0, NOISE_NS)
            integral_ppb -= KI * measured_ns
            rate_ppb = integral_ppb - KP * measured_ns
        rates.append(round(rate_ppb))
        offset_ns += rates[-1] - grandmaster_ppb
        grandmaster_ppb += draw.gauss(0, WANDER_PPB)
    return Course(start_ns, lost, rates[LOCKING_STEPS:])
