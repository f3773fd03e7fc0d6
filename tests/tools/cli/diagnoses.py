"""Reads the reports of `cotime doctor`."""


def links(report, health):
    found = [link for link in report["links"] if link["health"] == health]
    assert all(link["fix"] for link in found)
    return [(link["link"], *link["guests"]) for link in found]


def broken_on_host(plant):
    return links(plant.on_host("doctor", expect=1), "BROKEN")


def broken_in_guest(plant):
    return links(plant.in_guest("press", "doctor", expect=1), "BROKEN")
