import re
import signal
import subprocess
import sys
import time
from itertools import islice, pairwise
from pathlib import Path

ROOT = Path(__file__).parents[3]
MS = 1_000_000


def output(*command):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout


def test_now_prints_the_reference(prefix, clock):
    for command in [prefix / "examples/now"], [sys.executable, "-B", ROOT / "examples/now.py"]:
        before, text, after = clock.now(), output(*command), clock.now()
        assert before.time_ns <= int(text.split()[0]) <= after.time_ns


def test_the_sampler_stamps_at_50_khz(prefix, clock):
    lines = output(prefix / "examples/sampler", "0.5").splitlines()
    blocks = [list(map(int, line.split())) for line in lines]
    assert len(blocks) == 100
    assert all(earlier[1] < later[0] for earlier, later in pairwise(blocks))
    # A late first stamp shortens a block, but no block ends sooner than 249 periods after the one before.
    assert all(later[1] - earlier[1] >= 249 * 20_000 for earlier, later in pairwise(blocks))
    assert min(abs(last - first - 249 * 20_000) for first, last, _, _ in blocks) <= 20_000
    assert any(synced == 250 and widest <= 1000 for _, _, widest, synced in blocks)


def test_the_actuator_goes_safe_in_a_pause_and_fires_no_burst(prefix, clock, mark):
    with subprocess.Popen([prefix / "examples/actuator"], stdout=subprocess.PIPE, text=True) as actuator:
        def read_until(wanted, since=0):
            for word, at in map(str.split, actuator.stdout):
                events.append((word, int(at)))
                if word == wanted and int(at) > since:
                    return
                assert time.monotonic() < deadline, events[-5:]

        events, deadline = [], time.monotonic() + 20
        read_until("fired")
        actuator.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        mark()
        resumed = clock.now().time_ns
        actuator.send_signal(signal.SIGCONT)
        read_until("fired", resumed + 1000 * MS)
        actuator.terminate()
        read_until(None)
    assert actuator.returncode == 0
    fired = [at for word, at in events if word == "fired"]
    assert fired[0] < resumed < fired[-1]
    assert all(at % MS <= 50_000 for at in fired)
    assert len({at // MS for at in fired}) == len(fired)
    assert next(word for word, at in events if at >= resumed and word != "armed") == "safe"
    assert re.fullmatch("(a[fm]*s)+", "".join(word[0] for word, _ in events))


def test_the_controller_dates_datagrams_and_fires(prefix, clock):
    with subprocess.Popen([prefix / "examples/controller"], stdout=subprocess.PIPE, text=True) as controller:
        seconds = (list(map(int, line.split())) for line in islice(controller.stdout, 20))
        whole = next((second for second in seconds if all(second[:3])), None)
        controller.terminate()
        controller.wait()
    _, datagrams, synced, widest, quickest = whole
    assert controller.returncode == 0
    assert synced <= datagrams and widest <= 1000
    assert quickest >= -2000, "a datagram arrived before it was sent, by more than the two bounds"
