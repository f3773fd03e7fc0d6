"""How long the commands for libvirt take, on a host with that many running VMs.

libvirt's test driver stands in for its daemon, so the times leave out that daemon's share. A process that
holds a region and a hundred other files stands in for each QEMU.
"""

import json
import os
import subprocess
import uuid
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from commands import timed
from figures import Outcome
from harness import SOURCE, Rig

DOMAIN = """<domain type='kvm' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <name>vm{number}</name><uuid>{uuid}</uuid><memory unit='GiB'>4</memory><vcpu>2</vcpu>
  <os><type>hvm</type></os><cpu mode='host-passthrough'/><devices/>
</domain>"""
OTHER_FILES = 100
TSC = ("--tsc-hz", "2000000000")


def libvirt_commands(vms: int, rig: Rig) -> Outcome:
    def cotime(*words: str | Path, text: str = "") -> str:
        return subprocess.run([rig.prefix / "bin/cotime", *words], input=text, stdout=subprocess.PIPE,
                              text=True).stdout

    def command(name: str, right: Callable[[Any], object], *words: str | Path) -> Outcome:
        return timed(name, partial(cotime, *words, "--json"), lambda text: text and right(json.loads(text)))

    def hook(definition: str, *steps: str) -> bool:
        return all(subprocess.run([SOURCE / "packaging/libvirt/cotime", "vm", step], input=definition,
                                  env={"PATH": f"{root}:{os.defpath}"}, text=True).returncode == 0
                   for step in steps)

    def start(words: list[str | Path], files: Sequence[int] = ()) -> None:
        process = stack.enter_context(subprocess.Popen(words, pass_fds=files, stderr=subprocess.DEVNULL))
        stack.callback(process.kill)

    def start_qemu(region: Path) -> None:
        files = [os.open(file, os.O_RDONLY) for file in (region, *[Path(os.devnull)] * OTHER_FILES)]
        start(["sleep", "600"], files)
        for file in files:
            os.close(file)

    def launch() -> bool:
        return hook(newcomer, "prepare", "start", "started") and (shared / f"guest-vm{vms}").exists()

    with ExitStack() as stack:
        root = Path(stack.enter_context(TemporaryDirectory("", "cotime-bench-")))
        shared = Path(stack.enter_context(TemporaryDirectory("", "cotime-bench-", "/dev/shm")))
        regions = ("--regions", shared)
        start([rig.prefix / "bin/cotime-host", *regions, "--state", root / "state", "--metrics", "off"])
        (root / "cotime").write_text(
            f'#!/bin/sh\nshift\nexec {rig.prefix}/bin/cotime hook --root {root} "$@"\n')
        (root / "cotime").chmod(0o755)
        plain = [DOMAIN.format(number=number, uuid=uuid.uuid4()) for number in range(vms + 1)]
        *running, newcomer = (cotime("attach", "--xml", "-", *regions, *TSC, text=text) for text in plain)
        for number, definition in enumerate(running):
            hook(definition, "prepare", "started")
            start_qemu(shared / f"guest-vm{number}")
        (root / "vm.xml").write_text(plain[0])
        # The test driver forgets QEMU's command line, and with it a pmem device.
        known = (cotime("attach", "--xml", "-", "--carrier", "ivshmem", *regions, text=text)
                 for text in running)
        (root / "node.xml").write_text(f"<node>{''.join(known)}</node>".replace("'kvm'", "'test'"))
        libvirt = ("--connect", f"test://{root}/node.xml")
        outcome = sum([
            command("attach NAME", lambda a: a["state"] == "attached", "attach", "vm0", *regions, *libvirt),
            command("attach --all", lambda a: len(a["vms"]) == vms, "attach", "--all", *regions, *libvirt),
            command("attach --xml", lambda a: a["state"] == "attached",
                    "attach", "--xml", root / "vm.xml", *regions, *TSC),
            command("detach NAME", lambda a: a["state"] == "detached", "detach", "vm0", *libvirt),
            command("vms", lambda a: sum(vm["vouched"] for vm in a["vms"]) == vms,
                    "vms", "--root", root, *libvirt),
            timed("the hook, for a VM's start and end", lambda: launch() and hook(newcomer, "release"), bool),
            timed("the hook, for a VM that is not attached",
                  lambda: hook(plain[-1], "prepare", "start", "started", "release"), bool),
        ], Outcome())
    return outcome
