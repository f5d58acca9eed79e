"""Prints each result, and the summary."""
import time
from collections import Counter

from harness.catalog import Bug, Result
from harness.play import Run

MOST_VIOLATIONS_SHOWN = 12


class Report:
    def __init__(self, expected: dict[str, Bug]) -> None:
        """expected has the scenarios that should fail, with the open bug of each."""
        self.expected, self.began = expected, time.monotonic()
        self.played = self.violations = 0
        self.totals: Counter[str] = Counter()
        self.failed: list[str] = []
        self.broken: list[str] = []
        self.conflicts: list[str] = []

    def add(self, run: Run, result: Result, took: float) -> bool:
        """Returns whether somebody will want to read this run's record."""
        label, counts = run.folder.name, run.scenario.suite.totals(result.events)
        failed, broken = bool(result.violations), bool(result.trouble)
        verdict, remark = "FAIL" if failed else "ERROR" if broken else "ok", ""
        if bug := self.expected.get(run.scenario.name):
            remark = f"the bug {bug.id} " + ("showed, as expected; " if failed else "could not be staged; " if broken else "did not show; ")
            failed, broken = bug.always and not failed, False
            verdict = "FAIL" if failed else "known"
        self.played += 1
        self.totals += counts
        self.violations += len(result.violations) * failed
        self.failed += [label] * failed
        self.broken += [label] * broken
        self.conflicts += [f"{label}: {finding.what} [{finding.conflict}]" for finding in result.findings if finding.conflict]

        lines = [f"{verdict:5} {label}: {remark}{took:.0f} s, {listed(counts)}"]
        lines += [f"saw       {e['what']}" for e in result.events if e["k"] == "saw"]
        lines += [f"VIOLATION {finding.promise} {finding.what}" for finding in result.violations[:MOST_VIOLATIONS_SHOWN]]
        lines += [f"HARNESS ERROR {result.trouble}"] * bool(result.trouble)
        print("\n      ".join(lines), flush=True)
        return failed or broken

    def finish(self, seeds: list[int]) -> int:
        """Returns the exit code."""
        if self.conflicts:
            print("\n      ".join(["Where two promises conflict, so that one had to give way:", *self.conflicts]))
        for what, labels in ("Failed", self.failed), ("Harness errors", self.broken):
            if labels:
                print(f"{what}: {' '.join(sorted(labels))}")
        verdict, code = ("FAIL", 1) if self.failed else ("ERROR", 2) if self.broken else ("PASS", 0)
        print(f"{verdict}: {self.violations} violations in {len(self.failed)} of {self.played} scenarios, {len(self.conflicts)} conflicts, "
              f"{len(self.broken)} harness errors; {listed(self.totals)}, {time.monotonic() - self.began:.0f} s, seed {' '.join(map(str, seeds))}")
        return code


def listed(counts: Counter[str]) -> str:
    return ", ".join(f"{n} {what}" for what, n in counts.items())
