"""Debian 13's packages, as a host in a root of that release and as a guest on its kernel and systemd."""

import json
import re

from debian13 import boot, in_root
from prerequisites import require_root
from rig import SOURCE, wait_for
from vm import Judge, make_post, post_device, provision, start_relay


def test_a_guest_is_synced_to_its_host_and_chrony_sets_its_tai_offset(regions, start, tmp_path):
    def tai_offset():
        status = vm.attempt("sleep 1; cotime status --json")[0]
        return json.loads(status).get("chrony", {}).get("tai_offset_s")

    require_root()
    post = make_post(regions / "post")
    vm = boot(start, tmp_path, *provision(regions, "pmem"), *post_device(post))
    wait_for(lambda: vm.show("cotime-standby", "ActiveState") == "active", 120, "standby")
    vm.sh("systemctl stop cotime-host cotime-standby")
    vm.sh("echo 'pauses_are_marked = true' >/etc/cotime/guest.toml")
    guide = (SOURCE / "docs/guide/chrony.md").read_text()
    for command in re.search(r"\n((?:    .*\n)+)    cotime doctor", guide)[1].splitlines():
        vm.sh(command)

    start(in_root("cotime-host", "--regions", regions, "--state", "/tmp/host", "--metrics", "off",
                  options=("--bind", regions, regions, "--ro-bind", "/sys", "/sys")))
    judge = Judge(start, post)
    start_relay(vm, user="root")
    wait_for(lambda: judge.tally()["readings"], 120, "reading")
    judge.recovers(vm, "after boot", 20)
    wait_for(lambda: tai_offset() == 37, 90, "TAI offset")
    judge.tally()
