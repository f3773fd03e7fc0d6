"""Judges the sampler's readings of a host that is run by hand."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from figures import Figure, Outcome

SYNCED = 2
WIDEST_BRACKET_NS = 150


def judge_samples(lines: Iterable[str], guests: int) -> Outcome:
    """As in the simulator, breaches are by the near end of each bracket, and errors by the far end."""
    errors: defaultdict[int, Counter[int]] = defaultdict(Counter)
    readings = outside_synced = breaches = 0
    for line in lines:
        if not line.endswith("\n"):  # The sampler was killed while writing it.
            break
        guest, status, error, half_bracket, bound = map(int, line.split())
        readings += 1
        outside_synced += status != SYNCED
        near_end = abs(error) - half_bracket - 1  # The sampler rounds the half down.
        breaches += near_end > bound or (status == SYNCED and bound > 1000)
        if status == SYNCED and 2 * half_bracket <= WIDEST_BRACKET_NS:
            errors[guest][abs(error) + half_bracket] += 1

    ordered = (sorted(counts.elements()) for counts in errors.values())
    p99 = max((values[len(values) * 99 // 100] for values in ordered), default=None)
    broken = [f"by hand, {breaches} of {readings} readings broke their bound"] if breaches else []
    if len(errors) < guests:
        broken.append(f"by hand, only {len(errors)} of {guests} guests were ever SYNCED")
    figures = [Figure("by hand: true error, p99", p99, "ns"),
               Figure("by hand: readings outside SYNCED", 100 * outside_synced / max(readings, 1), "%")]
    return Outcome(figures, True, broken, {"readings_by_hand": readings})
