"""How each time service is started, and how its clients' errors are read.

Servers and clients share one clock, so whatever offset a peer's client believes in is its error.
"""

import socket
import struct
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Sample:
    client: int
    error_ns: float
    claims_sync: bool = True
    bound_ns: float | None = None
    # How much further off the clock may be than this way of measuring can show.
    uncertainty_ns: float = 0


class Tail:
    """The whole lines that a growing file has gained."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(exist_ok=True)
        path.touch()
        self.file = path.open()
        self.unfinished = ""

    def rows(self) -> list[list[str]]:
        *lines, self.unfinished = (self.unfinished + self.file.read()).split("\n")
        return [line.split() for line in lines]


class Contender(ABC):
    def __init__(self, folder: Path, clients: int) -> None:
        self.folder = folder
        self.clients = range(clients)
        self.processes: list[subprocess.Popen[bytes]] = []  # The server, and then its clients.

    @abstractmethod
    def start_server(self) -> None: ...

    @abstractmethod
    def start_client(self, client: int) -> None: ...

    @abstractmethod
    def samples(self) -> Iterator[Sample]:
        """Those since the last call."""

    def launch(self, *command: str | Path, namespace: str = "") -> None:
        enter = ["nsenter", f"--net=/run/netns/{namespace}"] if namespace else []
        with (self.folder / "log").open("a") as log:
            self.processes.append(subprocess.Popen(
                [*enter, "setpriv", "--bounding-set=-sys_time", *command], stdout=log, stderr=log))

    def write(self, name: str, *lines: str) -> Path:
        (self.folder / name).write_text("".join(f"{line}\n" for line in lines))
        return self.folder / name

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()


class Chrony(Contender):
    def __init__(self, folder: Path, clients: int, program: Path, tuned: bool) -> None:
        super().__init__(folder, clients)
        self.program = program
        self.tuned = tuned
        self.logs = [Tail(folder / f"{client}/tracking.log") for client in self.clients]

    def run(self, name: str, *lines: str, namespace: str = "") -> None:
        configuration = self.write(f"{name}.conf", "user root", "cmdport 0", "bindcmdaddress /",
                                   f"pidfile {self.folder}/{name}.pid", "clockprecision 1e-9", *lines)
        self.launch(self.program, "-x", "-d", "-4", "-f", configuration, namespace=namespace)

    def start_server(self) -> None:
        self.run("server", "local stratum 1", "allow 192.168.0.0/16")

    def start_client(self, client: int) -> None:
        server = f"server 192.168.{client}.1 minpoll -7 maxpoll -7 xleave"
        lines = [f"{server} maxdelayquant 0.1 minsamples 64", "maxclockerror 0.1"] if self.tuned else [server]
        self.run(f"client{client}", *lines, f"logdir {self.folder}/{client}", "log tracking", "logbanner 0",
                 namespace=f"client{client}")

    def samples(self) -> Iterator[Sample]:
        # With -x, the "remaining correction" is the whole distance from the system clock to chrony's time.
        leap, remaining_correction = 7, 10
        for client, log in enumerate(self.logs):
            for row in log.rows():
                if row[leap] == "N":
                    yield Sample(client, float(row[remaining_correction]) * 1e9)


class Ptp4l(Contender):
    """Free-running, ptp4l has no servo, so these are its raw offsets and not a filtered clock's."""

    # A management message: GET TIME_STATUS_NP from any port.
    QUERY = struct.pack(">BBH16x8sHHBB10sBBBxHHH", 0x0D, 2, 54, b"sampler!", 1, 0, 4, 0x7F, b"\xff" * 10,
                        0, 0, 0, 1, 2, 0xC000)

    def __init__(self, folder: Path, clients: int, program: Path) -> None:
        super().__init__(folder, clients)
        self.program = program
        self.sockets = [socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in self.clients]
        self.last_ingress = [0] * clients
        for client, each in enumerate(self.sockets):
            each.bind(f"{folder}/ask{client}")
            each.setblocking(False)

    def run(self, name: str, role: str, ports: list[str], namespace: str = "") -> None:
        configuration = self.write(
            f"{name}.conf", "[global]", role, "free_running 1", "network_transport L2", "use_syslog 0",
            "time_stamping software", "logSyncInterval -7", "logMinDelayReqInterval -7",
            "logAnnounceInterval -3", "tx_timestamp_timeout 100", f"uds_address {self.folder}/{name}",
            *(f"[{port}]" for port in ports))
        self.launch(self.program, "-f", configuration, namespace=namespace)

    def start_server(self) -> None:
        self.run("server", "masterOnly 1", [f"to{client}" for client in self.clients])

    def start_client(self, client: int) -> None:
        self.run(f"client{client}", "slaveOnly 1", ["eth0"], namespace=f"client{client}")

    def samples(self) -> Iterator[Sample]:
        for client, each in enumerate(self.sockets):
            try:
                each.sendto(self.QUERY, f"{self.folder}/client{client}")
                offset_ns, ingress = struct.unpack_from(">qq", each.recv(256), 54)
            except (FileNotFoundError, BlockingIOError):
                continue
            # The offset is 0 until the path's delay has been measured.
            if ingress != self.last_ingress[client] and (offset_ns != 0 or self.last_ingress[client] != 0):
                self.last_ingress[client] = ingress
                yield Sample(client, offset_ns)


class Cotime(Contender):
    SYNCED = 2

    def __init__(self, folder: Path, clients: int, build: Path, host_options: list[str],
                 guest_options: list[str]) -> None:
        super().__init__(folder, clients)
        self.build = build
        self.host_options = host_options
        self.guest_options = guest_options
        self.readings = Tail(folder / "readings")
        pages = [folder / f"clock{client}" for client in self.clients]
        self.breaches = folder / "breaches"
        with (folder / "readings").open("a") as output, self.breaches.open("w") as breaches:
            self.sampler = subprocess.Popen([build / "bench/peers_sampler", *pages], stdout=output,
                                            stderr=breaches)

    def start_server(self) -> None:
        self.launch(self.build / "bin/cotime-host", "--regions", self.folder / "regions", "--state",
                    self.folder / "host", "--metrics", "off", *self.host_options)

    def start_client(self, client: int) -> None:
        self.launch(self.build / "bin/cotime-guest", "--regions", self.folder / "regions",
                    "--name", f"g{client}", "--identity", f"g{client}",
                    "--clock", self.folder / f"clock{client}", "--state", self.folder / f"g{client}",
                    *self.guest_options)

    def samples(self) -> Iterator[Sample]:
        for row in self.readings.rows():
            client, status, error_ns, half_bracket_ns, bound_ns = map(int, row)
            yield Sample(client, error_ns, status == self.SYNCED, bound_ns, half_bracket_ns)

    def stop(self) -> None:
        self.sampler.kill()
        self.sampler.wait()
        super().stop()
