"""Under random faults, the host never shows SYNCED for a guest whose applications have left it."""

import os
import random
import signal
import subprocess
import sys
import time

from rig import PREFIX, cotime, run, wait_for
from scraping import press, scrape

FAULTS = 40
MARGIN_S = 2


class Faults:
    """Each returns what undoes it."""

    def __init__(self, plant):
        self.plant = plant
        self.address = plant.free_address()
        self.start_daemon()
        plant.agent_flags += ["--max-unchecked-s", MARGIN_S]
        plant.boot("press")

    def start_daemon(self):
        self.plant.start_daemon(self.address)

    def kill_agent(self):
        self.plant.kill(self.plant.agents["press"])
        return lambda: self.plant.start_agent("press")

    def stop_agent(self):
        self.plant.agents["press"].send_signal(signal.SIGSTOP)
        return lambda: self.plant.agents["press"].send_signal(signal.SIGCONT)

    def lose_page_with_no_agent(self):
        """As in a reboot, the last report then promises more than applications get."""
        undo = self.kill_agent()
        self.cut_page()
        return undo

    def pause(self):
        undo = self.stop_agent()
        self.mark()
        return undo

    def kill_daemon(self):
        self.plant.kill(self.plant.daemon)
        return self.start_daemon

    def suspend_host(self):
        hook = [PREFIX / "bin/cotime-host", "--regions", self.plant.regions, "--sleep-hook"]
        run(*hook, "pre")
        return lambda: run(*hook, "post")

    def mark(self):
        subprocess.run([PREFIX / "bin/cotime", "mark", "--all", "--regions", self.plant.regions], check=False)

    def delete_region(self):
        (self.plant.regions / "guest-press").unlink(missing_ok=True)

    def delete_page(self):
        self.plant.clock("press").unlink(missing_ok=True)

    def cut_page(self):
        self.plant.clock("press").open("w").close()


APPLICATION = """
import cotime, select, sys
clock, synced = cotime.Clock(sys.argv[1]), 0
while True:
    asked = select.select([sys.stdin], [], [], 0.001)[0]
    synced += int(clock.now().status) == 2
    if asked:
        input()
        print(synced, flush=True)
"""


class Application:
    def __init__(self, plant):
        self.process = plant.start(sys.executable, "-c", APPLICATION, plant.clock("press"), text=True,
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                   env={"PYTHONPATH": PREFIX / "lib/python3/dist-packages"})

    def synced_readings(self):
        """So far. It reads a thousand times a second, and once more when it is asked."""
        print(file=self.process.stdin, flush=True)
        return int(self.process.stdout.readline())


def what_shows_synced(plant, address):
    metrics = scrape(address)
    status = cotime("status", "--regions", plant.regions, "--json").stdout
    return [name for name, shown in [("status metric", press(metrics, "status") == 2),
                                     ("margin metric", press(metrics, "holdover_margin_seconds")),
                                     ("cotime status", '"synced":true' in "".join(status.split()))] if shown]


def test_no_scrape_and_no_status_shows_synced_after_applications_have_left_it(plant):
    """The manual allows a delay of one round."""
    seed = int(os.environ.get("COTIME_SEED", random.getrandbits(32)))
    draw = random.Random(seed)
    faults = Faults(plant)
    application = Application(plant)
    assert application.synced_readings() > 0 and len(what_shows_synced(plant, faults.address)) == 3
    kinds = [(faults.kill_agent, faults.stop_agent, faults.lose_page_with_no_agent, faults.pause),
             (faults.kill_daemon,), (faults.suspend_host,),
             (faults.mark, faults.delete_region, faults.delete_page, faults.cut_page)]
    standing, history, judged = {}, [], 0
    while len(history) < FAULTS or judged < FAULTS / 4:
        assert len(history) < 5 * FAULTS, f"seed {seed}: too few looks could be judged"
        [kind] = draw.choices(kinds, [len(kind) for kind in kinds])
        if undo := standing.pop(kind, None):
            history.append("undo " + kind[0].__name__)
            undo()
        else:
            fault = draw.choice(kind)
            history.append(fault.__name__)
            standing[kind] = fault()
        if draw.random() < 0.3:
            for undo in filter(None, standing.values()):
                undo()
            standing.clear()
            history.append("undo all")
            plant.wait_until("press", "SYNCED")
            wait_for(lambda: plant.in_guest("press", "now")["holdover_margin_ns"] > MARGIN_S * 0.75e9, 30,
                     "margin")
            continue
        time.sleep(draw.choice([0, 0, 0, 0.3, MARGIN_S]))
        before = application.synced_readings()
        plant.let_a_round_fall_due()
        shown = what_shows_synced(plant, faults.address)
        if application.synced_readings() == before:
            judged += 1
            assert shown == [], f"COTIME_SEED={seed}: {history}"
