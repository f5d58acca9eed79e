"""How the scenarios of this folder are declared, staged and judged."""
import os
import random
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from fleet import rules
from fleet.rig import Fleet, Stop
from harness.catalog import OPTIONS, Options, Result, Scenario, Suite, add
from harness.cgroups import cgroup
from harness.record import Event

LONGEST_STALL = 4


def thread_ended(thread: threading.ExceptHookArgs) -> None:
    if thread.exc_type is not Stop:
        traceback.print_exception(thread.exc_value)
        os._exit(2)


class FleetSuite(Suite):
    name = "fleet"
    tools = ('cc -O2 -pthread -o prog "$SOURCES/prog.c" -ldl && cc -O2 -o wire "$SOURCES/wire.c" && cc -O2 -o hang "$SOURCES/hang.c" && '
             "cc -shared -o libsite.so -x c /dev/null && (strip -o stripped fleetwave || cp fleetwave stripped)")

    def rig(self, binary: str, size: dict[str, Any]) -> Fleet:
        return Fleet(binary, os.path.dirname(binary), **size)

    def stage(self, scenario: Scenario, binary: str) -> None:
        threading.excepthook = thread_ended
        random.seed(OPTIONS.seed)
        if programs := cgroup("programs"):  # The agents make their programs' cgroups under this.
            Path(programs, "cgroup.procs").write_text("0")
        size = {key: value(OPTIONS.seed) if callable(value) else value for key, value in scenario.size.items()}
        if OPTIONS.control:
            size.pop("previous", None)
        f = self.rig(binary, size)
        try:
            scenario.play(f)
        except Stop:
            pass
        time.sleep(0.7)
        f.finish()
        f.note("end")

    def time_limit(self, scenario: Scenario, options: Options) -> float:
        return 3400 if options.full else 600 + 3 * scenario.lasts(options)

    def judge(self, events: list[Event], trouble: str | None) -> Result:
        return Result(events, rules.judge(events), trouble)

    def void_because(self, result: Result) -> str | None:
        """A failure while the whole machine stands still shows nothing."""
        stall = max((e["t"] - e["since"] for e in result.events if e["k"] == "stall"), default=0)
        failed = result.trouble or result.violations
        return f"the machine stood still for {stall:.0f} s, so nothing can be said" if failed and stall >= LONGEST_STALL else None

    def lies_missed(self, scenario: Scenario, result: Result) -> tuple[list[str], int]:
        if result.violations:
            return [], 0
        return rules.lies_missed(result.events, rules.doctored if scenario.name == "self-test" else rules.doctored_by_kind)

    def totals(self, events: list[Event]) -> Counter[str]:
        return rules.totals(events)


SUITE = FleetSuite()


def scenario(seconds: float | None, threads: int = 0, **size: Any) -> Callable[..., Any]:
    """Declares a scenario, which takes about that many seconds. A size may be a function of the seed."""
    if not threads:
        servers = sum(size.get(role, n) for role, n in [("controllers", 3), ("stores", 2), ("relays", 2), ("builders", 0)])
        threads = 25 + 12 * servers + 25 * size.get("hosts", 6)
    return lambda play: add(Scenario(SUITE, play, size, seconds, threads))
