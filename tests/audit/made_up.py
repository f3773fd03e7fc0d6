"""Records that a test makes up or doctors, and the verdict on them."""

import json

import pytest

import verdict
from records import FIELDS, NOW, OPENED, encoded
from rig import PREFIX

HOLDOVER, SYNCED = 1, 2
UNBOUNDED = 2**63 - 1
START_NS = 10**12
MS = 10**6
PRIVATE = -5  # An epoch whose top 16 bits are set.
UNSET = {"status": 0, "error": UNBOUNDED, "epoch": 0}


def read_records(file):
    numbers, value, shift = [], 0, 0
    for byte in file.read_bytes():
        value, shift = value | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            numbers.append(value)
            value = shift = 0
    record, steps = dict.fromkeys(FIELDS, 0), iter(numbers)
    for mask in steps:
        for bit, field in enumerate(FIELDS):
            step = next(steps, 0) if mask >> bit & 1 else 0
            record[field] = (record[field] + (step >> 1 ^ -(step & 1)) + 2**63) % 2**64 - 2**63
        yield dict(record)


def write_records(file, records):
    records = list(records)
    file.write_bytes(b"".join(map(encoded, [{}, *records], records)))


def reading(second, offset=0, **fields):
    usual = {**dict.fromkeys(FIELDS, 0), "kind": NOW, "status": SYNCED, "error": 500, "epoch": 7}
    return {**usual, "before": START_NS + round(second * 1e9), "offset": offset, **fields}


def unbounded(second, offset=0, **fields):
    return reading(second, offset, status=HOLDOVER, error=UNBOUNDED, **fields)


def unset(second):
    return reading(second, -reading(second)["before"], **UNSET)


def opening(second):
    return reading(second, kind=OPENED)


def event(kind, at, until=None, **keys):
    return {"kind": kind, "at": at, "until": until or at, **keys}


@pytest.fixture
def judge(tmp_path):
    def judge(events=(), threads=None, files=None, **scenario):
        home = tmp_path / "guest-0"
        home.mkdir()
        for thread, records in (threads or {}).items():
            write_records(home / f"1-{thread}.rec", records)
        for name, text in {"confined": "sandboxed\n", **(files or {})}.items():
            (home / name).write_text(text)
        faults = {"seconds": 60, "guests": 1, "start_ns": START_NS, "event": list(events), **scenario}
        (tmp_path / "faults.json").write_text(json.dumps(faults))
        result = verdict.judge(PREFIX / "tests/audit-inspector", tmp_path)
        return {breach["promise"] for breach in result["breaches"]}

    return judge
