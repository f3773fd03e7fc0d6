"""The suite's printed table."""

import re

from figures import Figure, Outcome, spoken

COLUMNS = "  {:46} {:>13} {:>13}  {:6}  {}"
NUMBER = re.compile(r"(?<= )\d[\d,.]*?(?=[,;]?(?: |$))")
VERDICTS = {None: "", True: "met", False: "MISSED"}


def print_heading() -> None:
    print(COLUMNS.format("", "target", "figure", "", "floor or peer"))


def print_case(name: str, outcome: Outcome) -> None:
    promises = "BROKEN" if outcome.broken else "promises held" if outcome.checked else "promises not checked"
    print(f"{name}: {promises}")
    for problem in outcome.broken:
        print(f"  ! {problem}")
    for figure in outcome.figures:
        target = "" if figure.target is None else f"{spoken(figure.target)} {figure.unit:3}"
        value = f"{spoken(figure.value)} {figure.unit:3}"
        print(COLUMNS.format(figure.name, target, value, VERDICTS[figure.met], figure.beside).rstrip())


def print_brief(name: str, outcome: Outcome) -> None:
    """The numbers alone, in the table's order. A miss has a star, and floors or peers follow slashes."""
    figures = ("/".join([cell(figure), *NUMBER.findall(figure.beside)])
               for figure in outcome.figures)
    print(name, *figures, *(f"! {problem}" for problem in outcome.broken))


def cell(figure: Figure) -> str:
    return spoken(figure.value) + "*" * (figure.met is False)


def print_summary(outcomes: dict[str, Outcome]) -> None:
    """A line for each case that has figures with a column. A miss has a star."""
    rows = {name: row for name, outcome in outcomes.items()
            if (row := {f"{figure.column} {figure.unit}".strip(): cell(figure)
                        for figure in outcome.figures if figure.column})}
    if not rows:
        return
    headings = {heading: heading for row in sorted(rows.values(), key=len, reverse=True) for heading in row}
    for name, row in {"": headings, **rows}.items():
        cells = (row.get(heading, "").rjust(len(heading)) for heading in headings)
        print(name.ljust(max(map(len, rows))), *cells, sep="  ")


def print_totals(outcomes: dict[str, Outcome]) -> None:
    verdicts = [figure.met for outcome in outcomes.values() for figure in outcome.figures]
    broken = ", ".join(name for name, outcome in outcomes.items() if outcome.broken)
    print(f"\n{verdicts.count(True)} targets met, {verdicts.count(False)} missed; "
          f"broken: {broken or 'nothing'}")
