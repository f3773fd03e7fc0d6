"""Sums up the sampler's readings of a host that is run by hand."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from figures import Figure, Outcome

SYNCED = 2
WIDEST_BRACKET_NS = 150


def judge_samples(lines: Iterable[str], breaches: list[str], guests: int) -> Outcome:
    """As in the simulator, errors are by the far end of each bracket, and figures are the worst guest's."""
    errors: defaultdict[int, Counter[int]] = defaultdict(Counter)
    dropouts: Counter[int] = Counter()
    outside: Counter[int] = Counter()
    visits: Counter[int] = Counter()
    last_status: dict[int, int] = {}
    widest = 0
    for line in lines:
        if not line.endswith("\n"):  # The sampler was killed while writing it.
            break
        guest, status, error, half_bracket, bound = map(int, line.split())
        visits[guest] += 1
        if status == SYNCED:
            widest = max(widest, bound)
            if 2 * half_bracket <= WIDEST_BRACKET_NS:
                errors[guest][abs(error) + half_bracket] += 1
        else:
            outside[guest] += 1
            dropouts[guest] += last_status.get(guest) == SYNCED
        last_status[guest] = status

    ordered = (sorted(counts.elements()) for counts in errors.values())
    p99 = max((values[len(values) * 99 // 100] for values in ordered), default=None)
    broken = [f"{len(breaches)} readings broke a promise, first {breaches[0]}"] if breaches else []
    if len(errors) < guests:
        broken.append(f"only {len(errors)} of {guests} guests were ever SYNCED")
    figures = [Figure("dropouts, worst guest", max(dropouts.values(), default=0), target=0),
               Figure("readings outside SYNCED, worst guest",
                      max((100 * count / visits[guest] for guest, count in outside.items()), default=0), "%"),
               Figure("true error, p99", p99, "ns"),
               Figure("true error, worst", max((max(each) for each in errors.values()), default=None), "ns"),
               Figure("widest bound while SYNCED", widest, "ns")]
    return Outcome(figures, True, broken, {"visits": visits.total()})
