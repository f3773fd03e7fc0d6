"""While QEMU loads a VM with the nvdimm carrier, the daemon serves a copy of another host's region."""

import json
import subprocess

from known_bug import known_bug, the_bug
from rig import PREFIX, wait_for

CLAIM_OFFSET = 64


@known_bug("failed-load-is-logged-as-a-dropout")
def test_a_load_that_is_given_up_logs_no_fault_on_the_host_that_was_to_receive_it(plant):
    region = plant.regions / "guest-press"
    plant.start_daemon()
    plant.boot("press")
    wait_for(lambda: "press" in (plant.regions / "last-seen").read_text(), 20, "the daemon's look")
    saved = wait_for(lambda: (first := region.read_bytes()) == region.read_bytes() and first, 20, "copy")
    plant.kill(plant.agents["press"])
    plant.kill(plant.daemon)

    plant.regions /= "receiver"
    region = plant.regions / "guest-press"
    plant.on_host("provision", "press")
    plant.start_daemon("off", "--identity", "receiver", state=plant.folder / "receiver")
    plant.wait_for_logs()
    with region.open("r+b") as file:
        file.seek(CLAIM_OFFSET)
        file.write(saved[CLAIM_OFFSET:])
    log = plant.folder / "receiver/events/guest-press/events.jsonl"
    wait_for(log.read_text, 60, "the receiver's look")
    plant.on_host("provision", "press", "--remove")
    wait_for(lambda: "guest_stopped" in log.read_text(), 60, "end of the launch")

    audit = subprocess.run([PREFIX / "bin/cotime", "audit", "press", "--since", "1m", "--regions",
                            plant.regions, "--json"], stdout=subprocess.PIPE, check=False)
    assert [guest["good_ns"] for guest in json.loads(audit.stdout)["guests"]] == [0]
    with the_bug():
        assert all(line["planned"] for line in plant.hosts_log("press"))
