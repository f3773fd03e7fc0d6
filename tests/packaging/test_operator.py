"""What an operator sees of a real VM under libvirt: status, events and the fitness check, on both sides."""

import json
import subprocess

from image import Image
from libvirt_host import LibvirtHost
from rig import wait_for
from vm import make_post


def health(report):
    return {check["link"]: check["health"] for check in report["checks"]}


def either_verdict(result):
    """Whether an emulated guest stays SYNCED depends on the cores that it is given."""
    report = json.loads(result)
    print(*(f"{check['link']} {check['health']}: {check['detail']}" for check in report["checks"]), sep="\n")
    assert {link for link, verdict in health(report).items() if verdict == "BROKEN"} <= {"clock"}
    return report


def on_host(host, options):
    return either_verdict(host.run("sh", "-c", f"cotime qualify {options} --json || true").stdout)


def boot_press(host, shared):
    image = Image(shared / "image")
    image.declare_pauses_marked()
    image.enable("cotime-guest")
    host.define_linux("press", image.pack(), make_post(shared / "post"))
    host.cotime("attach", "press")
    shell = host.boot("press")
    wait_for(lambda: any("pairing" in row for row in host.cotime("status")["guests"]), 120, "exchange")
    # Exchanges begin while the VM still boots, and before the agent listens.
    shell.attempt("systemctl is-system-running --wait; udevadm settle")
    wait_for(lambda: '"chrony"' in shell.attempt("cotime status --json")[0], 60, "answer from the agent")
    return shell


def test_an_emulated_vm_is_measured_and_paused_and_earns_no_pass(start, shared):
    host = LibvirtHost(start, shared, "one")
    host.start_daemon()
    host.define("lathe")
    host.cotime("attach", "lathe")
    shell = boot_press(host, shared)
    assert {row["name"]: row["status"] for row in host.cotime("status")["guests"]}["lathe"] == "off"
    assert "not running" in host.run("cotime", "qualify", "--vm", "lathe", expect=3).stderr

    inside = either_verdict(shell.attempt("cotime qualify --seconds 5 --json")[0])
    assert inside["side"] == "guest"
    assert (health(inside)["mapping"], health(inside)["ptp_kvm"]) == ("ok", "unknown")

    outside = on_host(host, "--vm press --seconds 5")
    pause = outside["measured"]["pause"]
    assert pause["counter"] == "froze" and abs(pause["shift_ns"] + pause["paused_ns"]) < 500e6
    assert health(outside)["pause"] == "warning" and health(outside)["record"] == "unknown"
    assert not (host.root / "var/lib/cotime-vms/qualified").exists()
    assert host.virsh("domstate", "press").strip() == "running"

    start([*host.enter, "cotime", "qualify", "--vm", "press", "--seconds", "3"], env=host.environment)
    wait_for(lambda: host.virsh("domstate", "press").strip() == "paused", 60, "pause")
    host.restart_libvirtd(down_s=3)
    wait_for(lambda: host.virsh("domstate", "press").strip() == "running", 60, "resumption")

    trial = on_host(host, "--seconds 3")
    assert "lane" in trial["measured"]["guest"]["round_trips"], "the package has all that a trial needs"

    host.virsh("destroy", "press")
    assert {row["status"] for row in host.cotime("status")["guests"]} == {"off"}
    if outside["measured"]["guest"]["ever_synced"]:
        wait_for(lambda: "marker" in host.run("cotime", "events", "press").stdout, 10, "lasting log")
    print(host.run("cotime", "events").stdout)


def test_a_vm_that_is_saved_in_the_pause_runs_again_or_the_tool_says_so(start, shared):
    host = LibvirtHost(start, shared, "one")
    host.start_daemon()
    boot_press(host, shared)
    tool = start([*host.enter, "cotime", "qualify", "--vm", "press", "--seconds", "3"], env=host.environment,
                 stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    wait_for(lambda: host.virsh("domstate", "press").strip() == "paused", 60, "pause")
    host.virsh("save", "press", shared / "saved")
    said = tool.communicate()[0]
    host.virsh("restore", shared / "saved")
    assert host.virsh("domstate", "press").strip() == "running" or "still be paused" in said
