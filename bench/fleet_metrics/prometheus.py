"""A real Prometheus on loopback with the shipped rules, and the queries of the shipped dashboard."""

import json
import os
import re
import socket
import subprocess
import time
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any

SOURCE = Path(__file__).resolve().parents[2]
SCRAPE_INTERVAL_S = 15


def free_addresses(count: int) -> list[str]:
    with ExitStack() as held:
        probes = [held.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        ports = [probe.getsockname()[1] for probe in probes]
    return [f"127.0.0.1:{port}" for port in ports]


def unpacked() -> tuple[Path, dict[str, str]]:
    """The folder that holds prometheus and promtool, and the environment that they need."""
    root = Path(subprocess.check_output([SOURCE / "scripts/unpack", "prometheus"], text=True).strip())
    return root / "usr/bin", {**os.environ, "LD_LIBRARY_PATH": str(root / "usr/lib/x86_64-linux-gnu")}


class Prometheus:
    """With a speed above 1, every interval and window shrinks alike, so an hour's samples come sooner."""

    def __init__(self, folder: Path, address: str, hosts: dict[str, str], speed: int) -> None:
        self.address = address
        self.speed = speed
        rules = (SOURCE / "monitoring/rules.yml").read_text()
        (folder / "rules.yml").write_text(re.sub(
            r"(\[|for: |offset |interval: )(\d+)([smh])",
            lambda m: m[1] + self.span(int(m[2]) * 60 ** "smh".index(m[3])), rules))
        interval = self.span(SCRAPE_INTERVAL_S)
        (folder / "prometheus.yml").write_text(json.dumps({
            "global": {"scrape_interval": interval, "evaluation_interval": interval},
            "rule_files": ["rules.yml"],
            "scrape_configs": [{"job_name": "cotime", "static_configs": [
                {"targets": [target], "labels": {"instance": name}} for name, target in hosts.items()]}]}))
        programs, environment = unpacked()
        self.process = subprocess.Popen(
            [programs / "prometheus", f"--config.file={folder}/prometheus.yml", "--log.level=error",
             f"--storage.tsdb.path={folder}/data", f"--web.listen-address={address}"], env=environment)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def span(self, seconds: int) -> str:
        return f"{seconds * 1000 // self.speed}ms"

    def api(self, call: str, **parameters: object) -> Any:
        url = f"http://{self.address}/api/v1/{call}?{urllib.parse.urlencode(parameters)}"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=120) as reply:
            return json.load(reply)["data"]

    def value(self, query: str) -> float:
        """0 while Prometheus is starting or has no such series."""
        try:
            return sum(float(series["value"][1]) for series in self.api("query", query=query)["result"])
        except OSError:
            return 0

    def firing(self) -> set[tuple[str, str, str]]:
        labels = [alert["labels"] for alert in self.api("alerts")["alerts"] if alert["state"] == "firing"]
        return {(label["alertname"], label["instance"], label.get("guest", "")) for label in labels}

    def draw(self, panel: dict[str, Any], host: str, range_s: int) -> int:
        """Asks what Grafana would for the panel, and returns the number of series."""
        series = 0
        for target in panel["targets"]:
            query = (target["expr"].replace("$host", host).replace("$__range", self.span(range_s))
                     .replace("$__rate_interval", self.span(4 * SCRAPE_INTERVAL_S)))
            now = time.time()
            reply = (self.api("query", query=query) if target.get("instant") else
                     self.api("query_range", query=query, start=now - range_s / self.speed, end=now,
                              step=self.span(SCRAPE_INTERVAL_S)))
            series += len(reply["result"])
        return series


def dashboard_panels() -> list[dict[str, Any]]:
    panels = json.loads((SOURCE / "monitoring/dashboard.json").read_text())["panels"]
    return [panel for panel in panels if "targets" in panel]
