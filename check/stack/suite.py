"""How the scenarios of this folder are declared, staged and judged."""
from collections.abc import Callable
from typing import Any

from fleet.suite import FleetSuite
from harness.catalog import Result, Scenario, add
from harness.record import Event
from stack import lies, rules
from stack.rig import Stack


class StackSuite(FleetSuite):
    name = "stack"
    tools = 'cc -O2 -pthread -o prog "$SOURCES/prog.c" && touch libsite.so'

    def rig(self, binary: str, size: dict[str, Any]) -> Stack:
        return Stack(binary, **size)

    def judge(self, events: list[Event], trouble: str | None) -> Result:
        return Result(events, rules.judge(events), trouble)

    def lies_missed(self, scenario: Scenario, result: Result) -> tuple[list[str], int]:
        return ([], 0) if result.violations else lies.missed(result.events)


SUITE = StackSuite()


def scenario(seconds: float | None, **size: Any) -> Callable[[Callable[[Stack], None]], object]:
    """Declares a scenario, which takes about that many seconds."""
    return lambda play: add(Scenario(SUITE, play, size, seconds, 130 + 45 * size.get("hosts", 6)))
