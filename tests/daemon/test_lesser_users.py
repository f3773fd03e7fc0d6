"""What root runs trusts no name, file or lock of a lesser user's."""

import json
import mmap
import os
import pwd
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from holders import DAEMON, PYTHON, QEMU, STRANGER, as_user, hold
from prerequisites import require, require_root
from rig import PREFIX, agent_command, cotime, daemon_command, run, wait_for


@pytest.fixture
def host(plant):
    """Its folder of regions is as the package makes it."""
    require_root()
    os.chown(plant.regions, DAEMON, DAEMON)
    plant.folder.chmod(0o755)
    yield plant
    for entry in Path("/dev/shm").glob(f"{plant.regions.name}-*"):
        if entry.is_dir():
            shutil.rmtree(entry)


def alias(host, file):
    return Path(f"{host.regions}-{file}")


class Vm:
    def __init__(self, host, name, number, carrier="pmem"):
        self.host = host
        self.uuid = f"f0e1d2c3-0000-4000-8000-{number:012}"
        xml = (f"<domain type='kvm'><name>{name}</name><uuid>{self.uuid}</uuid><vcpu>1</vcpu>"
               "<memory unit='MiB'>512</memory><cpu mode='host-passthrough'/>"
               "<seclabel type='dynamic' model='dac'>"
               f"<label>+{QEMU}:+{QEMU}</label></seclabel><devices/></domain>")
        self.xml = run(PREFIX / "bin/cotime", "attach", "--xml", "-", "--tsc-hz", 2 * 10**9,
                       "--carrier", carrier, "--regions", host.regions, input=xml).stdout
        self.alias = Path("/dev/shm") / re.search(rf"{host.regions.name}-guest-[\w.-]+", self.xml)[0]

    def hook(self, *steps, daemon=None, **options):
        for step in steps:
            run(PREFIX / "bin/cotime", "hook", "--daemon", daemon or os.getpid(), "--root", self.host.folder,
                step, input=self.xml, timeout=20, **options)

    def record(self):
        return json.loads((self.host.folder / f"run/cotime-vms/{self.uuid}.json").read_text())


@pytest.mark.parametrize("link", [os.symlink, os.link])
@pytest.mark.parametrize("content", [b"", b"x" * (1 << 20)], ids=["empty", "full"])
@pytest.mark.parametrize("name, command", [
    ("guest-press", ["cotime-host", "--sleep-hook", "pre"]),
    ("guest-press", ["cotime", "mark", "--all"]),
    ("guest-press", ["cotime", "provision", "press", "--group", "daemon"]),
    ("guest-press", ["cotime", "provision", "press", "--remove"]),
    ("ring", ["cotime", "provision", "press", "--group", "daemon"]),
    ("daemon.lock", ["cotime-guest", "--name", "press"]),
    ("daemon.lock", ["cotime-host", "--metrics", "off"]),
])
def test_root_writes_through_no_link_in_the_folder(host, name, command, content, link):
    victim = alias(host, "victim")
    victim.write_bytes(content)
    victim.chmod(0o600)
    link(victim, host.regions / name)
    program, *arguments = command
    arguments += ["--state", host.folder / "state"] if program != "cotime" else []
    arguments += ["--clock", host.clock("press")] if program == "cotime-guest" else []
    status = host.start(PREFIX / "bin" / program, *arguments, "--regions", host.regions).wait(10)
    assert victim.read_bytes() == content and victim.stat().st_mode & 0o7777 == 0o600
    assert status == (0 if "--remove" in command else 2)


def test_root_follows_no_link_that_stands_for_the_folder(host):
    (host.folder / "roots").mkdir()
    (host.regions / "link").symlink_to(host.folder / "roots")
    os.chown(host.regions / "link", DAEMON, DAEMON, follow_symlinks=False)
    refusal = cotime("provision", "press", "--regions", host.regions / "link", expect=2)
    assert "another user's link" in refusal.stderr
    assert os.listdir(host.folder / "roots") == []


def test_a_link_that_leads_nowhere_spoils_no_other_guests_status(host):
    host.on_host("provision", "press")
    (host.regions / "guest-loop").symlink_to("guest-loop")
    os.mkfifo(host.regions / "guest-pipe")
    statuses = {guest["name"]: guest["status"] for guest in host.on_host("status")["guests"]}
    assert statuses["loop"] == statuses["pipe"] == "unusable" != statuses["press"]


def test_a_mark_leaves_a_containers_region_of_the_same_name_alone(host):
    host.on_host("provision", "press")
    inside = f'mount -t tmpfs none /dev/shm && "$0" provision press --regions {host.regions} >&2 && exec "$@"'
    region = host.regions / "guest-press"
    container = hold(host, 0, f"file = open('{region}', 'r+b'); memory = mmap.mmap(file.fileno(), 0)",
                     "unshare", "--mount", "sh", "-c", inside, PREFIX / "bin/cotime")
    theirs = Path(f"/proc/{container.pid}/root{region}")
    before = theirs.read_bytes()
    with theirs.open("rb") as lent, mmap.mmap(lent.fileno(), 0, prot=mmap.PROT_READ):  # As a reader does.
        for who in ("press", "--all"):
            assert cotime("mark", who, "--regions", host.regions).stderr == ""
    assert theirs.read_bytes() == before


@pytest.mark.parametrize("content", [b"", b"x" * 100_000], ids=["empty", "full"])
def test_a_mark_leaves_alone_what_a_user_shows_under_a_regions_name(host, content):
    namespace = ["unshare", "--user", "--map-root-user", "--mount"]
    require(subprocess.call([*namespace, "true"], **as_user(STRANGER)) == 0, "user namespaces")
    host.on_host("provision", "press")
    victim, region = alias(host, "victim"), host.regions / "guest-press"
    victim.write_bytes(b"x" * 4096)
    victim.chmod(0o644)
    disguise = (f"mount -t tmpfs tmpfs {host.regions} && touch {region} && "
                f'mount --bind {victim} {region} && exec "$@"')
    hold(host, STRANGER, f"file = open('{region}'); kept = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)",
         *namespace, "sh", "-c", disguise, "sh")
    victim.write_bytes(content)
    cotime("mark", "press", "--regions", host.regions)
    assert victim.read_bytes() == content


@pytest.mark.parametrize("trick", ["memory = mmap.mmap(file.fileno(), 0)",
                                   "memory = mmap.mmap(file.fileno(), 0); os.unlink(file.name)",
                                   "fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)"])
def test_a_users_file_at_an_alias_neither_fails_a_mark_nor_delays_it(host, trick):
    host.on_host("provision", "press")
    name = alias(host, "guest-press")
    name.unlink()
    hold(host, STRANGER, "signal.signal(signal.SIGIO, signal.SIG_IGN)\n"
                         f"file = open('{name}', 'w+b', 0); file.write(b'x' * 100); {trick}")
    assert run(PREFIX / "bin/cotime", "mark", "press", "--regions", host.regions, timeout=20).stderr == ""


@pytest.mark.parametrize("entry", ["mkdir -p $0/x", "touch $0", "ln -s /nowhere $0"])
def test_a_users_entry_at_an_alias_changes_nothing_for_a_vm(host, entry):
    vm = Vm(host, "press", 1, "ivshmem")
    for name in vm.alias, alias(host, "ring"):
        run("sh", "-c", entry, name, **as_user(STRANGER))
    vm.hook("prepare")
    assert vm.alias.samefile(host.regions / "guest-press")
    assert alias(host, "ring").samefile(host.regions / "ring")
    assert vm.record()["trouble"] == ""


def test_no_lock_that_a_user_can_take_holds_up_a_launch(host):
    Vm(host, "press", 1, "ivshmem").hook("prepare", "start", "started")
    for user, path in (STRANGER, host.folder / "run/cotime-vms"), (QEMU, alias(host, "ring")):
        hold(host, user, f"fcntl.flock(os.open('{path}', os.O_RDONLY), fcntl.LOCK_EX)")
    Vm(host, "lathe", 2, "ivshmem").hook("prepare", "start", "started")
    host.on_host("provision", "mill", "--group", "daemon")


@pytest.mark.parametrize("umask", [0o000, 0o077])
def test_the_hooks_records_have_their_own_modes(host, umask):
    Vm(host, "press", 1).hook("prepare", "start", "started", umask=umask)
    assert {path.stat().st_mode & 0o777 for path in host.folder.rglob("*") if path.is_dir()} == {0o755}
    assert {path.stat().st_mode & 0o777 for path in host.folder.rglob("*") if path.is_file()} == {0o644}


def test_an_agent_of_roots_keeps_no_daemon_out(host):
    host.start_agent("press")
    wait_for(host.clock("press").exists, 10, "agent")
    (host.folder / "host").mkdir()
    os.chown(host.folder / "host", DAEMON, DAEMON)
    daemon = shutil.copy(PREFIX / "bin/cotime-host", host.folder)  # The build may be out of its reach.
    host.start(daemon, "--regions", host.regions, "--state", host.folder / "host", "--metrics", "off",
               **as_user(DAEMON))
    host.wait_until("press", "SYNCED")


def test_a_folder_that_root_makes_is_the_packaged_daemons(host):
    users = host.folder / "passwd"
    users.write_text(f"cotime:x:{DAEMON}:{DAEMON}::/:/bin/false\n" + "".join(
        f"{user.pw_name}:x:{user.pw_uid}:{user.pw_gid}::/:/bin/false\n" for user in pwd.getpwall()))
    folder = host.regions / "new"
    run("unshare", "--mount", "sh", "-c", f'mount --bind {users} /etc/passwd && exec "$@"', "sh",
        PREFIX / "bin/cotime", "provision", "press", "--regions", folder)
    assert {path.stat().st_uid for path in (folder, *folder.iterdir())} == {DAEMON}
    assert folder.stat().st_mode & 0o777 == 0o700


def test_a_vm_is_marked_by_its_name_whatever_its_region_is_called(host):
    vm = Vm(host, "die Presse", 1)
    vm.hook("prepare", "start", "started")
    marked = run("unshare", "--mount", "sh", "-c", f'mount --bind {host.folder}/run /run && exec "$@"', "sh",
                 PREFIX / "bin/cotime", "mark", "die Presse", "--regions", host.regions, "--json")
    assert json.loads(marked.stdout) == {"markers": {vm.record()["guest"]: 2}}


@pytest.mark.parametrize("flags", [["--mark-guests"], ["--sleep-hook", "pre"]], ids=["udev", "sleep"])
@pytest.mark.parametrize("change", ['mv "$0" "$0-old"', 'mv "$0/guest-press" "$0/old"',
                                    f'chown {QEMU} "$0/guest-press" && rm "$0/guest-press"'],
                         ids=["folder moved", "region moved", "given away and deleted"])
def test_the_hosts_hooks_reach_a_vm_whose_region_has_lost_its_name(host, change, flags):
    vm = Vm(host, "press", 1, "ivshmem")
    vm.hook("prepare", "start")
    hold(host, QEMU, f"file = open('{vm.alias}', 'r+b'); kept = mmap.mmap(file.fileno(), 0)")
    vm.hook("started")
    with (host.regions / "guest-press").open("rb", 0) as region:
        before = region.read(4096)
        run("sh", "-c", change, host.regions)
        host.regions.mkdir(exist_ok=True)
        told = run("unshare", "--mount", "sh", "-c", f'mount -n --bind {host.folder}/run /run && exec "$@"',
                   "sh", PREFIX / "bin/cotime-host", *flags, "--regions", host.regions)
        assert os.pread(region.fileno(), 4096, 0) != before
    assert "press: process" in told.stderr


def remove_as_owner(host):
    tool = shutil.copy(PREFIX / "bin/cotime", host.folder)
    return subprocess.call([tool, "provision", "press", "--remove", "--regions", host.regions],
                           **as_user(DAEMON))


def provision_as_owner(host, *flags):
    tool = shutil.copy(PREFIX / "bin/cotime", host.folder)
    subprocess.check_call([tool, "provision", "press", *flags, "--regions", host.regions], **as_user(DAEMON))


def test_a_region_that_an_application_only_maps_is_not_removed(host):
    host.on_host("provision", "press")
    reader = hold(host, 0, "import ctypes\n"
                           f"file = os.open('{host.regions}/guest-press', os.O_RDONLY)\n"
                           "ctypes.CDLL(None).mmap(None, 4096, 1, 1, file, ctypes.c_long(0))\nos.close(file)")
    refusal = cotime("provision", "press", "--remove", "--regions", host.regions, expect=2)
    assert f"process {reader.pid}" in refusal.stderr


def test_the_owner_removes_no_region_that_a_group_has_open(host):
    provision_as_owner(host, "--group", "daemon")
    qemu = hold(host, 0, f"os.open('{host.regions}/guest-press', os.O_RDWR); os.setuid({STRANGER})")
    assert remove_as_owner(host) == 2
    host.kill(qemu)
    assert remove_as_owner(host) == 0


@pytest.mark.parametrize("daemon_runs", [True, False])
def test_a_standby_does_not_count_as_a_user_of_a_region(host, daemon_runs):
    provision_as_owner(host, "--group", "daemon")
    host.start_daemon()
    host.start_standby()
    host.wait_for_standby(1)
    host.kill(host.daemon)
    if daemon_runs:
        host.start_daemon()  # It has other descriptors than the standby was given.
    qemu = hold(host, 0, f"os.open('{host.regions}/guest-press', os.O_RDWR); os.setuid({STRANGER})")
    assert remove_as_owner(host) == 2
    host.kill(qemu)
    assert remove_as_owner(host) == 0


def test_the_owner_removes_no_region_in_which_roots_agent_reports(host):
    provision_as_owner(host)
    host.start_daemon()
    host.boot("press")
    assert remove_as_owner(host) == 2


@pytest.mark.parametrize("daemon_runs", [True, False])
def test_nor_one_that_roots_idle_process_has_open(host, daemon_runs):
    provision_as_owner(host)
    if daemon_runs:
        host.start_daemon()
        host.wait_for_logs()
    qemu = hold(host, 0, f"os.open('{host.regions}/guest-press', os.O_RDWR)")
    assert remove_as_owner(host) == 2
    host.kill(qemu)
    assert remove_as_owner(host) == 0


def test_a_hung_mount_holds_up_no_removal(host):
    require(os.path.exists("/dev/fuse"), "FUSE")
    host.on_host("provision", "press")
    place = host.folder / "guest-disks"
    place.mkdir()
    # Nobody reads the file system's requests.
    hold(host, 0, "import ctypes\nserver = os.open('/dev/fuse', os.O_RDWR)\n"
                  "options = b'fd=%d,rootmode=40755,user_id=0,group_id=0' % server\n"
                  f"assert ctypes.CDLL(None).mount(b'hung', b'{place}', b'fuse', 0, options) == 0\n"
                  f"os.open('{place}', os.O_PATH)", "unshare", "--mount")
    run(PREFIX / "bin/cotime", "provision", "press", "--remove", "--regions", host.regions, timeout=20)


def test_a_daemon_with_no_inotify_still_finds_new_guests(plant):
    require(subprocess.call(["unshare", "--map-root-user", "true"]) == 0, "user namespaces")
    plant.start("unshare", "--map-root-user", "sh", "-c",
                'echo 0 >/proc/sys/user/max_inotify_instances && exec "$@"', "sh",
                *daemon_command(plant.regions, plant.folder))
    wait_for((plant.regions / "timescale").exists, 10, "daemon")
    plant.boot("press")


def test_a_users_many_mappings_do_not_hold_up_a_mark(host):
    host.on_host("provision", "press")
    hold(host, STRANGER,
         f"import ctypes\nfile = os.open('{alias(host, 'guest-x')}', os.O_RDWR | os.O_CREAT)\n"
         "for _ in range(900): os.dup(file)\n"
         "for _ in range(20000): ctypes.CDLL(None).mmap(None, 4096, 1, 1, file, None)")
    run(PREFIX / "bin/cotime", "mark", "--all", "--regions", host.regions, timeout=20)


SWAPPER = """
import ctypes, time
exchange, end = ctypes.CDLL(None).renameat2, time.monotonic() + 30
while time.monotonic() < end:
    exchange(-100, b'folder', -100, b'link', 2)
"""


def test_root_makes_nothing_behind_a_link_that_takes_the_folders_place(host):
    roots = host.folder / "roots"
    roots.mkdir(0o700)
    run("sh", "-c", f"cd {host.regions} && mkdir folder && ln -s {roots} link", **as_user(DAEMON))
    host.start(PYTHON, "-c", SWAPPER, **as_user(DAEMON) | {"cwd": host.regions})
    for _ in range(50):
        subprocess.run([PREFIX / "bin/cotime", "provision", "press", "--regions", host.regions / "folder"],
                       capture_output=True, check=False)
    assert os.listdir(roots) == []


def test_events_waits_for_no_pipe(host):
    log = host.regions / "events/guest-press"
    log.mkdir(parents=True)
    cotime("events", "--regions", host.regions)
    os.mkfifo(log / "events.jsonl")
    status = subprocess.call(["timeout", "3", PREFIX / "bin/cotime", "events", "--regions", host.regions])
    assert status != 124


def test_root_waits_for_no_turn_of_the_daemons_user(host):
    host.on_host("provision", "press")
    hold(host, DAEMON, f"turn = open('{host.regions}/turn.lock', 'w'); fcntl.flock(turn, fcntl.LOCK_EX)")
    assert cotime("mark", "press", "--regions", host.regions).stderr == ""
    with (host.regions / "guest-press").open("r+b") as region, mmap.mmap(region.fileno(), 0) as memory:
        memory[128 + 7] |= 1  # As if that user's command had stopped in the middle of a marker.
    assert "may yet undo" in cotime("mark", "press", "--regions", host.regions, expect=1).stderr


def test_roots_commands_still_take_turns_in_another_users_folder(host):
    host.on_host("provision", "press")
    lock = Path(f"/run/cotime-turn-{host.regions.stat().st_dev}-{host.regions.stat().st_ino}.lock")
    holder = hold(host, 0, f"turn = open('{lock}', 'w'); fcntl.flock(turn, fcntl.LOCK_EX)")
    assert "stuck" in cotime("mark", "press", "--regions", host.regions, expect=1).stderr
    host.kill(holder)
    cotime("mark", "press", "--regions", host.regions)
    assert not lock.exists()


def test_a_process_that_cannot_be_read_holds_up_no_mark_and_hides_no_other_users(host):
    """A pipe stands in for the maps of a process that keeps its memory locked, and only this mark sees it."""
    Vm(host, "lathe", 1).hook("prepare", "start", "started")
    host.on_host("provision", "press")
    region = host.regions / "guest-press"
    region.chmod(0o666)
    name = alias(host, "guest-press")
    hold(host, QEMU, f"file = open('{name}', 'r+b'); kept = mmap.mmap(file.fileno(), 0)")
    name.unlink()
    region.unlink()
    os.mkfifo(host.folder / "pipe")
    mounts = (f"mount --bind {host.folder}/pipe /proc/{hold(host, STRANGER, '').pid}/maps && "
              f'mount --bind {host.folder}/run /run && exec "$@"')

    def mark(guest):
        command = [PREFIX / "bin/cotime", "mark", guest, "--regions", host.regions]
        return subprocess.run(["unshare", "--mount", "sh", "-c", mounts, "sh", *command],
                              capture_output=True, text=True, timeout=20, check=False)

    result = mark("press")
    assert result.returncode == 1 and f"processes of user {STRANGER}" in result.stderr
    assert "press: marker 1" in result.stdout
    assert mark("lathe").returncode == 0


@pytest.mark.parametrize("name", ["guest-press", "ring"])
def test_the_daemons_user_can_write_a_vms_files_but_not_replace_their_aliases(host, name):
    vm = Vm(host, "press", 1, "ivshmem")
    vm.hook("prepare")
    target = alias(host, "ring") if name == "ring" else vm.alias
    assert subprocess.call(["ln", "-sf", "/etc/passwd", target], **as_user(DAEMON)) != 0
    assert target.samefile(host.regions / name)
    run("truncate", "-s", 0, host.regions / name, **as_user(DAEMON))
    host.on_host("provision", "press", "--group", "daemon")
    assert target.stat().st_size > 0


@pytest.mark.parametrize("command", [["new-epoch", "press"], ["new-epoch", "--all"]])
def test_new_epoch_follows_no_link_that_stands_for_the_folder(host, command):
    host.on_host("provision", "press")
    os.chown(host.regions, 0, 0)
    (host.folder / "link").symlink_to(host.regions)
    os.chown(host.folder / "link", DAEMON, DAEMON, follow_symlinks=False)
    assert "another user's link" in cotime(*command, "--regions", host.folder / "link", expect=2).stderr


def test_roots_daemon_takes_no_timescale_from_behind_a_link(host):
    def epoch_of_a_run(guest):
        host.start_daemon()
        host.boot(guest)
        host.kill(host.daemon)
        return host.in_guest(guest, "now")["epoch"]

    first = epoch_of_a_run("press")
    shutil.move(host.regions / "timescale", host.folder / "elsewhere")
    (host.regions / "timescale").symlink_to(host.folder / "elsewhere")
    shutil.rmtree(host.folder / "host")
    assert epoch_of_a_run("lathe") != first


def test_a_hung_disk_under_the_packaged_state_folder_holds_up_no_command(host):
    require(os.path.exists("/dev/fuse"), "FUSE")
    disk = hold(host, 0, "import ctypes\nserver = os.open('/dev/fuse', os.O_RDWR)\n"
                         "options = b'fd=%d,rootmode=40755,user_id=0,group_id=0' % server\n"
                         "assert ctypes.CDLL(None).mount(b'hung', b'/var/lib', b'fuse', 0, options) == 0",
                "unshare", "--mount")
    run("nsenter", "--mount", "--target", disk.pid, PREFIX / "bin/cotime", "provision", "press",
        "--regions", host.regions / "new", timeout=20)


def test_root_provisions_where_there_are_no_access_lists():
    require_root()

    def provision(file_system):
        steps = (f"mount -t {file_system} none /dev/shm && install -d -o {DAEMON} /dev/shm/cotime && "
                 '"$0" provision press && test -f /dev/shm/cotime-guest-press')
        return subprocess.call(["unshare", "--mount", "sh", "-c", steps, PREFIX / "bin/cotime"])

    assert provision("tmpfs") == 0
    assert provision("ramfs") == 0


def test_the_daemons_user_provisions_for_the_same_group_after_root(host):
    tool = shutil.copy(PREFIX / "bin/cotime", host.folder)  # The build may be out of its reach.

    def provision(guest, user):
        return subprocess.call([tool, "provision", guest, "--group", "daemon", "--regions", host.regions],
                               **as_user(user))

    assert provision("press", DAEMON) == provision("lathe", 0) == 0
    assert provision("mill", DAEMON) == 0


def test_the_daemons_user_leaves_roots_aliases_as_they_are(host):
    tool = shutil.copy(PREFIX / "bin/cotime", host.folder)
    steps = f"""mount -t tmpfs -o mode=1777 none /dev/shm && install -d -o {DAEMON} /dev/shm/cotime || exit
        lesser="setpriv --reuid {DAEMON} --regid {DAEMON} --clear-groups"
        "$0" provision press >&2 && $lesser "$0" provision mill >&2 || exit
        $lesser "$0" provision press --remove && exit 1
        ls /dev/shm /dev/shm/cotime"""
    names = run("unshare", "--mount", "sh", "-c", steps, tool).stdout.split()
    assert {"guest-press", "cotime-guest-press", "cotime-guest-mill"} <= set(names)
    assert not [name for name in names if "~" in name]


def test_roots_agent_writes_through_no_link_in_its_state_folder(host):
    state, victim = host.folder / "guest", host.folder / "victim"
    victim.write_text("root's")
    state.mkdir()
    os.chown(state, DAEMON, DAEMON)
    run("ln", "-s", victim, state / "last-page", **as_user(DAEMON))
    host.start_daemon()
    agent = host.start(*agent_command(host.regions, host.folder))
    wait_for((state / "calibration.db").exists, 20, "calibration")
    agent.terminate()
    agent.wait(20)
    assert victim.read_text() == "root's"


def test_roots_agent_makes_no_store_behind_a_lesser_users_link(host):
    home, victim = host.folder / "home", host.folder / "victim"
    victim.mkdir(mode=0o700)
    home.mkdir()
    os.chown(home, DAEMON, DAEMON)
    run("ln", "-s", victim, home / "guest", **as_user(DAEMON))
    host.start_daemon()
    host.start(*agent_command(host.regions, home))
    wait_for(lambda: any(guest["synced"] for guest in host.on_host("status")["guests"]), 20, "SYNCED")
    subprocess.call([PREFIX / "bin/cotime", "calibration", "save", "--clock", home / "clock"])
    assert not list(victim.iterdir())


@pytest.mark.parametrize("name", ["calibration.db", "calibration.db-wal"])
def test_roots_store_follows_no_link_among_its_files(host, name):
    def save():
        command = [PREFIX / "bin/cotime", "calibration", "save", "--clock", host.folder / "clock"]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    state, victim = host.folder / "guest", host.folder / "victim"
    victim.touch()
    state.mkdir()
    os.chown(state, DAEMON, DAEMON)
    run("ln", "-s", victim, state / name, **as_user(DAEMON))
    host.start_daemon()
    host.start(*agent_command(host.regions, host.folder))
    wait_for(lambda: f"{state / name}: it is a link" in save().stderr, 20, "refusal")
    assert victim.stat().st_size == 0
    (state / name).unlink()
    wait_for(lambda: save().returncode == 0, 20, "save")


def test_roots_agent_and_its_hook_make_nothing_behind_a_link_to_the_clocks_folder(host):
    home, victim = host.folder / "home", host.folder / "victim"
    victim.mkdir(mode=0o700)
    (victim / "clock.suspending").touch()
    home.mkdir()
    os.chown(home, DAEMON, DAEMON)
    run("ln", "-s", victim, home / "run", **as_user(DAEMON))
    host.start_daemon()
    command = agent_command(host.regions, home / "run")
    assert host.start(*command).wait(20) == 2
    assert subprocess.call([*command, "--sleep-hook", "post"]) != 0
    assert [entry.name for entry in victim.iterdir()] == ["clock.suspending"]


def test_roots_agent_writes_through_no_link_in_place_of_its_pages_copy(host):
    def boot():
        agent = host.start(*agent_command(host.regions, home))
        status = [PREFIX / "bin/cotime", "status", "--clock", home / "clock"]
        wait_for(lambda: subprocess.call(status, stdout=subprocess.DEVNULL) == 0, 20, "SYNCED")
        return agent

    home, victim = host.folder / "home", host.folder / "victim"
    home.mkdir()
    os.chown(home, DAEMON, DAEMON)
    host.start_daemon()
    host.kill(boot())
    victim.write_bytes(bytes((home / "clock.ceiling").stat().st_size))
    run("ln", "-sf", victim, home / "clock.ceiling", **as_user(DAEMON))
    boot()
    assert not any(victim.read_bytes())


def test_the_daemons_user_saves_after_a_run_as_root(host):
    state = host.folder / "host"
    state.mkdir()
    os.chown(state, DAEMON, DAEMON)
    program = shutil.copy(PREFIX / "bin/cotime-host", host.folder)  # The build may be out of its reach.

    def saves(user, guest):
        daemon = host.start(program, *daemon_command(host.regions, host.folder)[1:], **as_user(user))
        host.boot(guest)
        status = subprocess.call([PREFIX / "bin/cotime", "calibration", "save", "--clock", host.clock(guest)])
        host.kill(daemon)
        return status == 0

    assert saves(DAEMON, "press")
    (state / "calibration.lock").unlink()  # 0.4.0 has none.
    assert saves(0, "lathe")
    assert saves(DAEMON, "mill")
