"""The scenarios, the suites that they belong to, and the options that they are played with."""
import abc
import dataclasses
import importlib
import pkgutil
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness.record import Event, Finding

ROOT = Path(__file__).resolve().parent.parent
KNOWN_BUGS = ROOT.parent / "knownbugs"
SUITES = ["fleet", "trains", "stack"]


@dataclasses.dataclass
class Options:
    seed: int = 1
    minutes: float = 7
    full: bool = False
    control: bool = False


OPTIONS = Options()  # those of the scenario that this process plays


@dataclasses.dataclass
class Result:
    events: list[Event]
    findings: list[Finding]
    trouble: str | None  # what went wrong with the harness

    @property
    def violations(self) -> list[Finding]:
        return [finding for finding in self.findings if not finding.conflict]


class Suite(abc.ABC):
    """Scenarios that ship the same program on the same kind of machines, and whose records are judged by the same rules."""
    name: str  # of its folder
    tools: str  # builds its programs from the sources in $SOURCES

    @abc.abstractmethod
    def stage(self, scenario: "Scenario", binary: str) -> None:
        """Starts a fleet and plays the scenario on it, inside that scenario's namespaces."""

    @abc.abstractmethod
    def time_limit(self, scenario: "Scenario", options: Options) -> float:
        """Returns the seconds after which a scenario is taken to hang."""

    @abc.abstractmethod
    def judge(self, events: list[Event], trouble: str | None) -> Result: ...

    @abc.abstractmethod
    def void_because(self, result: Result) -> str | None:
        """Says why a play shows nothing, if it does not. Only such a one is played again."""

    @abc.abstractmethod
    def lies_missed(self, scenario: "Scenario", result: Result) -> tuple[list[str], int]:
        """Judges doctored copies of a record. Returns the lies that went unnoticed, and how many were told."""

    @abc.abstractmethod
    def totals(self, events: list[Event]) -> Counter[str]: ...


@dataclasses.dataclass(eq=False)
class Scenario:
    suite: Suite
    play: Callable[..., object]
    size: dict[str, Any]  # the arguments of its rig
    # These two are estimates, for the scheduler. One without seconds lasts as long as --minutes says.
    seconds: float | None
    threads: int

    @property
    def name(self) -> str:
        return self.play.__name__.replace("_", "-")

    def lasts(self, options: Options) -> float:
        return self.seconds or options.minutes * 60 + 60


ALL: dict[str, Scenario] = {}


def add(scenario: Scenario) -> Callable[..., object]:
    assert scenario.name not in ALL, f"two scenarios are called {scenario.name}"
    ALL[scenario.name] = scenario
    return scenario.play


def load() -> None:
    """Imports the suites' modules, which add their scenarios."""
    for suite in SUITES:
        for module in pkgutil.iter_modules([str(ROOT / suite)]):
            importlib.import_module(f"{suite}.{module.name}")


def names_in(path: Path) -> list[str]:
    return [line for line in path.read_text().splitlines() if line and not line.startswith("#")]


@dataclasses.dataclass
class Bug:
    id: str
    always: bool  # It shows every time, however busy the machine is.


def known_bugs() -> dict[str, Bug]:
    """Returns the open bug that each scenario reproduces, of those that do."""
    return {name: Bug(path.parent.name, "\nReproduces: always\n" in path.with_name("README.md").read_text())
            for path in sorted(KNOWN_BUGS.glob("*/scenarios.txt")) for name in names_in(path)}
