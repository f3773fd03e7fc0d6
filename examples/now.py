"""Prints the guest's time, and the host's UTC."""

import cotime

with cotime.Clock() as clock:
    now = clock.now()
    print(f"{now.time_ns} ns +/- {now.error_ns}, {now.status.name}")
    print(f"{clock.to_utc(now).time_ns} ns since 1970")
