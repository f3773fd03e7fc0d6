"""The suite's printed table."""

import re

from figures import Figure, Outcome, spoken

COLUMNS = "  {:46} {:>13} {:>13}  {:6}  {}"
NUMBER = re.compile(r"(?<= )\d[\d,.]*?(?=[,;]?(?: |$))")
LAST_SHARED = "error ns"  # Of the columns that every full host has.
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
    """The numbers alone, in the table's order. A miss has a star, and floors or peers follow slashes.

    A case that has a line in the summary gives only what broke.
    """
    summarized = any(figure.column for figure in outcome.figures)
    words = [] if summarized else ["/".join([cell(figure), *NUMBER.findall(figure.beside)])
                                   for figure in outcome.figures]
    words += [f"! {problem}" for problem in outcome.broken]
    if words:
        print(name, *words)


def cell(figure: Figure) -> str:
    return spoken(figure.value) + "*" * (figure.met is False)


def print_summary(outcomes: dict[str, Outcome], brief: bool) -> None:
    """A line for each case that has figures with a column. A miss has a star.

    Headings come again when they change. In brief, "..." then stands for those that every host's line has.
    """
    rows = {name: row for name, outcome in outcomes.items()
            if (row := {f"{figure.column} {figure.unit}".strip(): cell(figure)
                        for figure in outcome.figures if figure.column})}
    above: list[str] = []
    for name, row in rows.items():
        headings = list(row)
        if brief:
            same = headings.index(LAST_SHARED) + 1 if LAST_SHARED in row and headings[:1] == above[:1] else 0
            lines = ["# " + "; ".join(["..."] * (same > 0) + headings[same:]),
                     " ".join([name, *row.values()])]
        else:
            lines = ["  ".join([title.ljust(max(map(len, rows))),
                                *(text.rjust(len(heading)) for text, heading in zip(texts, headings))])
                     for title, texts in (("", headings), (name, list(row.values())))]
        print(*lines[headings == above:], sep="\n")
        above = headings


def print_tables(outcomes: dict[str, Outcome]) -> None:
    for name, outcome in outcomes.items():
        if outcome.tables:
            print(f"\n### {name}", *outcome.tables, sep="\n")


def print_totals(outcomes: dict[str, Outcome]) -> None:
    verdicts = [figure.met for outcome in outcomes.values() for figure in outcome.figures]
    broken = ", ".join(name for name, outcome in outcomes.items() if outcome.broken)
    print(f"\n{verdicts.count(True)} targets met, {verdicts.count(False)} missed; "
          f"broken: {broken or 'nothing'}")
