"""Reads what a job printed: which tests passed, how long each took, and why any failed."""
import json
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from jobs import Result

# The lines in which the checks from outside, and the known bugs' runner, give the result of one test.
RESULT_LINES = {
    "check-fleet": r"(?P<verdict>ok|FAIL|ERROR) +(?P<name>[\w-]+): (?P<seconds>\d+) s",
    "check-trains": r"(?P<name>[\w-]+): (?P<verdict>ok|FAIL|ERROR), (?P<seconds>\d+) s",
    "known-bugs": r"(?P<name>\w+)/.*: (?P<verdict>ok|FAIL), .*, (?P<seconds>\d+) s",
}
OWN_ERROR = r"DATA RACE|^panic: |_test\.go:\d+: "
ERROR_LINE = OWN_ERROR + r"|(?<!--- )FAIL: |VIOLATION|HARNESS ERROR|: FAIL, "
ERROR_LINES = 3  # An error often goes on in the next lines.
POSTMORTEM = "The fleet of "  # So begins what test/check/postmortem.py prints.
WIDTH = 500


@dataclass
class Report:
    counts: Counter[str] = field(default_factory=Counter)  # of "pass", "fail" and "skip"
    seconds: dict[str, float] = field(default_factory=dict)
    explanation: list[str] = field(default_factory=list)  # empty if the job passed


def explain(title: str, lines: list[str]) -> list[str]:
    """Gives the end of a failure's output, and then its errors, which a long log would bury."""
    lines = [line[:WIDTH] for line in lines if line.strip() and not line.startswith("=== ")]
    starts = [i for i, line in enumerate(lines) if re.search(ERROR_LINE, line)]
    shown = {i + n for i in starts[:5] + starts[-5:] for n in range(ERROR_LINES)}
    errors = [f"---- The errors of {title}", *(line for i, line in enumerate(lines) if i in shown)] if starts else []
    if own := [i for i, line in enumerate(lines) if line.startswith(POSTMORTEM)]:  # It ends with its scenario's errors.
        return [*errors, f"---- {title}", *lines[own[0]:]]
    return [f"---- {title}", *lines[-40:], *errors]


def read(result: Result) -> Report:
    job, report = result.job, Report()
    output: dict[tuple[str, str], list[str]] = defaultdict(list)  # by package and test
    failed: list[tuple[str, str]] = []
    began: dict[str, float] = {}
    for line in result.output().splitlines():
        if not line.startswith('{"'):
            output["", ""].append(line)
            if found := re.match(RESULT_LINES.get(job.part, "(?!)"), line):
                report.counts["pass" if found["verdict"] == "ok" else "fail"] += 1
                name = f"{job.part}/{found['name']}"
                report.seconds[name] = report.seconds.get(name, 0) + float(found["seconds"])
            continue
        event = json.loads(line)
        action, test = event["Action"], event.get("Test", "")
        key = (event.get("Package", ""), test) if test else ("", "")
        if "Output" in event:
            output[key].append(event["Output"].rstrip("\n"))
        elif test and action in ("pass", "fail", "skip"):
            action = "fail" if action == "skip" and not job.may_skip else action
            report.counts[action] += 1
            failed += [key] * (action == "fail")
            # The time of a test leaves out that of its parallel subtests.
            for name in job.tests:
                if f"/{test}/".startswith(f"/{name[name.find('/Test') + 1:]}/"):
                    own = name.endswith(f"/{test}")
                    began[name] = began.get(name, 0) + event["Elapsed"] * (not own)
                    report.seconds[name] = max(began[name], event["Elapsed"] * own)
    if len(job.tests) == 1:
        report.seconds = {job.tests[0]: result.seconds}

    for package, test in failed:
        # A subtest's panic is among its parent's lines.
        if not any(other.startswith(f"{test}/") for _, other in failed) or any(re.search(OWN_ERROR, line) for line in output[package, test]):
            report.explanation += explain(f"{test} of {package}", output[package, test])
    if result.exit_code and not report.explanation:
        everything = [line for lines in output.values() for line in lines]
        report.explanation = explain(f"{job.name}, which exited with {result.exit_code}", everything)
    if not report.counts or report.explanation and not report.counts["fail"]:
        report.counts["fail" if report.explanation else "pass"] += 1
    return report
