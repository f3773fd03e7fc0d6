"""Scenarios of hosts with no idle core, on default settings."""

UNPRIVILEGED = "real_time_daemon = false\n"

BUSY_VCPUS = '[[group]]\npinned = true\n[[event]]\nkind = "load"\n'

LOADS = {
    "busy-vcpus": BUSY_VCPUS,
    "roaming-threads": '[[event]]\nkind = "load"\nthreads = 3\n',
    "controllers": '[[group]]\npinned = true\n[[event]]\nkind = "load"\nbusy = 0.4\nperiod_ms = 1\n',
    "real-time-loops": BUSY_VCPUS + '[[event]]\nkind = "load"\nside = "host"\nreal_time = true\nbusy = 0.5\n',
    "guest-quotas": BUSY_VCPUS + '[[event]]\nkind = "quota"\nprocess = "guest"\nshare = 0.1\n',
    "loop-on-each-core": '[[event]]\nkind = "load"\nside = "host"\n',
}


def host(guests, cores, seconds, oscillator="own", short_slice="all"):
    return (f'seconds = {seconds}\nguests = {guests}\ncores = {cores}\nshort_slice = "{short_slice}"\n'
            f'[[group]]\nsync_hz = "auto"\noscillator = "{oscillator}"\n')


def pause_and_restart(pause_at, restart_at):
    """Every guest resumes at once; later the daemon crashes, and is back 300 ms later."""
    return (f'[[event]]\nkind = "pause"\ncounter = "frozen"\nat = {pause_at}\nuntil = {pause_at + 0.5}\n'
            f'[[event]]\nkind = "kill"\nprocess = "host"\nat = {restart_at}\nuntil = {restart_at + 0.3}\n')


def crowd(cores, oscillator):
    return host(64 * cores, cores, 20, oscillator) + LOADS["loop-on-each-core"] + pause_and_restart(5, 10)


def assert_back_within_3_s(run, recoveries, agents_load_slowly=False):
    """Each guest was seen to return that often, so no stretch was too short to show a breach.

    The judge counts a boot's 3 s from the agent's launch, and the manual from when agent and daemon both
    run. In a crowd those lie far apart, so `agents_load_slowly` counts from the guest's first exchange.
    """
    late_boots = 0
    for guest in run.report["guests"]:
        late = [each for each in guest["recoveries"] if each["took_ns"] > 3e9]
        assert [each["after"] for each in late] in ([], ["boot"] * agents_load_slowly), run.output
        for boot in late:
            began, synced = guest["first_exchange"], boot["at"] + boot["took_ns"] / 1e9
            with run.unless_time_was_stolen(began, synced, synced - began - 3):
                assert synced - began <= 3, run.output
        late_boots += len(late)
        assert len(guest["recoveries"]) >= recoveries, run.output
        assert guest["recoveries_not_judged"] == 0, run.output
    run.assert_held(but_for={"recovery_3s": late_boots} if late_boots else {})
