"""tshark, which shares no code with cotime, decodes what cotime captures."""

import os
import subprocess
import time
from decimal import Decimal

import pytest
from rig import PREFIX, run, wait_for

DELAY_REQ, SYNC, FOLLOW_UP, DELAY_RESP = 1, 0, 8, 9
STAMPS = {SYNC: "ptp.v2.sdr.origintimestamp", FOLLOW_UP: "ptp.v2.fu.preciseorigintimestamp",
          DELAY_REQ: "ptp.v2.sdr.origintimestamp", DELAY_RESP: "ptp.v2.dr.receivetimestamp"}
FIELDS = ["eth.src", "ptp.v2.versionptp", "ptp.v2.messagetype", "ptp.v2.sequenceid", "ptp.v2.correction.ns",
          "ptp.v2.correction.subns", "ptp.v2.flags.specific1", "_ws.expert", "_ws.malformed",
          *(f"{stamp}.{unit}" for stamp in set(STAMPS.values()) for unit in ("seconds", "nanoseconds"))]


def decode(file):
    table = run("tshark", "-n", "-r", file, "-T", "fields", *(f"-e{field}" for field in FIELDS)).stdout
    messages = []
    for fields in (dict(zip(FIELDS, line.split("\t"))) for line in table.splitlines()):
        assert fields["ptp.v2.versionptp"] == "2"
        assert not fields["_ws.expert"] and not fields["_ws.malformed"], fields
        kind = int(fields["ptp.v2.messagetype"], 0)
        stamp = STAMPS[kind]
        # tshark 4.0 prints this field unsigned.
        whole = (int(fields["ptp.v2.correction.ns"]) + 2**63) % 2**64 - 2**63
        messages.append({
            "kind": kind, "source": fields["eth.src"], "sequence": int(fields["ptp.v2.sequenceid"]),
            "correction": whole + Decimal(fields["ptp.v2.correction.subns"]),
            "streamed": fields["ptp.v2.flags.specific1"] in ("1", "True"),
            "time": int(fields[f"{stamp}.seconds"]) * 10**9 + int(fields[f"{stamp}.nanoseconds"])})
    return messages


def test_correction_fields_and_timestamps_read_the_same(tmp_path):
    run(PREFIX / "tests/correction_vectors", tmp_path / "vectors.pcap")
    messages = decode(tmp_path / "vectors.pcap")
    assert [message["correction"] for message in messages] == [
        value for value in (1000, -1000, Decimal("0.5"), 30 * 10**9) for _ in range(4)]
    assert {message["time"] for message in messages} == {4_400_000_000_999_999_999}


@pytest.mark.parametrize("responders", [1, 4])
def test_a_live_capture_holds_whole_exchanges_on_the_true_time(plant, responders):
    plant.start_daemon("off", *(["--cpu", max(os.sched_getaffinity(0))] if responders == 1 else []))
    plant.boot("press", "--transport", "both")
    # An agent does not stream in every second. Each capture must be right, and one must have a stream.
    wait_for(lambda: any(response["streamed"] for *_, response in check_a_capture(plant, responders)), 60,
             "a streamed exchange")


def check_a_capture(plant, responders):
    start = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    result = plant.in_guest("press", "capture", plant.folder / "live.pcap")
    end = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)

    messages = decode(plant.folder / "live.pcap")
    assert len(messages) == 4 * result["exchanges"] > 0 and result["missed"] == 0
    exchanges = list(zip(*[iter(messages)] * 4))
    for request, sync, follow_up, response in exchanges:
        assert [message["kind"] for message in (request, sync, follow_up, response)] == [
            DELAY_REQ, SYNC, FOLLOW_UP, DELAY_RESP]
        assert request["sequence"] == response["sequence"] and sync["sequence"] == follow_up["sequence"]
        # The agent hands over in batches.
        assert all(start - 10**9 < message["time"] < end for message in (response, follow_up))
    # Two responders may both answer a request, and its Delay_Resp may then be the later one's. That was seen
    # once in 137,000 exchanges. Even then, both stamps come before those of the next exchange.
    stamps = [(response["time"], follow_up["time"]) for *_, follow_up, response in exchanges]
    assert sum(came > left for came, left in stamps) <= (0 if responders == 1 else len(stamps) // 10)
    assert all(max(before) < min(after) for before, after in zip(stamps, stamps[1:]))
    assert len({request["sequence"] for request, *_ in exchanges}) == len(exchanges)
    assert {request["source"] for request, *_ in exchanges} == {"02:00:00:00:00:01", "02:00:00:00:00:02"}
    assert any(response["correction"] > 0 for *_, response in exchanges)
    for request, sync, _, response in exchanges:
        assert request["correction"] == (response["correction"] if response["streamed"] else 0)
        assert sync["streamed"] == request["streamed"] and (sync["streamed"] or sync["correction"] == 0)
    return exchanges


def test_a_reader_that_starts_late_gets_the_whole_second(plant):
    plant.start_daemon()
    plant.boot("press", "--sync-hz", 128)
    with subprocess.Popen([PREFIX / "bin/cotime", "capture", "-", "--clock", plant.clock("press")],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as capture:
        time.sleep(1.2)
        (plant.folder / "late.pcap").write_bytes(capture.communicate()[0])
    times = [each["time"] for each in decode(plant.folder / "late.pcap") if each["kind"] == DELAY_RESP]
    assert capture.returncode == 0 and max(times) - min(times) > 0.9e9
