"""What a case of the suite gives back."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Figure:
    """A value of None could not be measured, and so misses its target."""

    name: str
    value: float | None
    unit: str = ""
    target: float | None = None
    beside: str = ""  # The floor or peer, from the same run.
    higher_is_better: bool = False
    column: str = ""  # Its heading, if it belongs in the closing summary.

    @property
    def met(self) -> bool | None:
        if self.target is None:
            return None
        if self.value is None:
            return False
        return self.value >= self.target if self.higher_is_better else self.value <= self.target


@dataclass
class Outcome:
    figures: list[Figure] = field(default_factory=list)
    checked: bool = False  # Whether any promise was checked.
    broken: list[str] = field(default_factory=list)  # Promises, and whatever else voids the figures.
    raw: dict[str, object] = field(default_factory=dict)  # All that the measuring programs printed.
    tables: list[str] = field(default_factory=list)  # Lines of Markdown, which are printed last.

    def __add__(self, other: "Outcome") -> "Outcome":
        return Outcome(self.figures + other.figures, self.checked or other.checked,
                       self.broken + other.broken, self.raw | other.raw, self.tables + other.tables)


def spoken(value: float | None) -> str:
    if value is None:
        return "none"
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"
