"""How the scenarios of this folder are declared, staged and judged."""
import math
import os
import random
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

from harness.catalog import OPTIONS, Options, Result, Scenario, Suite, add
from harness.record import Event
from trains import rules
from trains.rig import Fleet

THREADS = 250
DOCTORS = {"busy-day": rules.lies_missed, "webhooks-and-a-forge": rules.lies_about_notices_missed}


class TrainsSuite(Suite):
    name = "trains"
    tools = 'cc -O2 -pthread -o prog "$SOURCES/prog.c"'

    def stage(self, scenario: Scenario, binary: str) -> None:
        random.seed(f"{scenario.name} {OPTIONS.seed}")
        size = dict(scenario.size)
        previous = size.pop("previous", False) and not OPTIONS.control
        f = Fleet(os.path.dirname(binary) + "/previous" if previous else binary, control=OPTIONS.control, **size)
        try:
            scenario.play(f)
        finally:
            time.sleep(1)
            for command in "status", "commits", "history":
                f.cli(command, "app")
            f.finish()

    def time_limit(self, scenario: Scenario, options: Options) -> float:
        return max(900, 1.5 * scenario.lasts(options))

    def judge(self, events: list[Event], trouble: str | None) -> Result:
        stalled = min((e["since"] for e in events if e["k"] == "stall"), default=math.inf)
        events = [e for e in events if e["t"] < stalled]
        return Result(events, rules.judge(events), trouble)

    def void_because(self, result: Result) -> str | None:
        """A scenario that could not be staged shows nothing, unless it has shown a violation."""
        return result.trouble.splitlines()[-1] if result.trouble and not result.findings else None

    def lies_missed(self, scenario: Scenario, result: Result) -> tuple[list[str], int]:
        return DOCTORS[scenario.name](result.events) if scenario.name in DOCTORS else ([], 0)

    def totals(self, events: list[Event]) -> Counter[str]:
        return rules.totals(events)


SUITE = TrainsSuite()


def scenario(seconds: float = 45, **size: Any) -> Callable[..., Any]:
    """Declares a scenario, which takes about that many seconds."""
    return lambda play: add(Scenario(SUITE, play, size, seconds, THREADS))
