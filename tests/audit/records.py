"""The files of records.h, for Python."""

FIELDS = "before width offset error floor kind status disruptions epoch".split()
FIELDS += "deadline tolerance max_error result earlier_floor system_calls".split()
FIELDS += "period phase missed holders previous previous_disruptions previous_epoch previous_at".split()
FIELDS += ["synced_floor"]
NOW, WAIT, STAMP, UTC, LATE_UTC, FROM_UTC, PROMISE, WATCH, TIMER, OPENED, TICK = range(11)
BRIDGED, CYCLE_NOW, POLLED_TICK, WAKING = range(11, 15)


def encoded(last, record):
    """A field that either lacks is 0."""
    data = bytearray()
    steps = [(record.get(field, 0) - last.get(field, 0) + 2**63) % 2**64 - 2**63 for field in FIELDS]
    mask = sum(1 << bit for bit, step in enumerate(steps) if step)
    for value in [mask, *(step << 1 ^ step >> 63 for step in steps if step)]:
        while value >= 0x80:
            data.append(value & 0x7F | 0x80)
            value >>= 7
        data.append(value)
    return data
