"""Reads a daemon's metrics."""

import urllib.request

from rig import wait_for


def exposition(address):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=10) as reply:
        return reply.read().decode()


def scrape(address):
    try:
        lines = exposition(address).splitlines()
    except OSError:
        return {}
    return {line.split()[0]: float(line.split()[1]) for line in lines if line.startswith("cotime_")}


def press(metrics, name):
    return metrics.get(f'cotime_guest_{name}{{guest="press"}}')


def scrape_synced(address):
    return wait_for(lambda: press(metrics := scrape(address), "status") == 2 and metrics, 20, "SYNCED scrape")
