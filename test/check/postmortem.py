"""Explains a failed scenario in a few thousand characters, for a reader who has its output but not its logs."""
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Event = dict[str, Any]
WIDTH = 170
# What the command line is asked, and how many lines of each answer are kept.
QUESTIONS = [("status", 10), ("history app --limit 5", 6), ("audit --limit 5", 6)]
EVENTS, LOG_LINES = 10, 8


def look(binary: str, leader: Callable[[], str | None], note: Callable[..., None], why: str) -> None:
    """Records what an operator would see now. It runs inside a scenario, in its folder. why is the claim that has failed, if any has."""
    began, lines = time.clock_gettime(time.CLOCK_BOOTTIME), []
    name = leader()
    log = Path(f"logs/{name}").read_text(errors="replace").splitlines()[-LOG_LINES:] if name else []
    for question, limit in QUESTIONS:
        done = subprocess.run(["timeout", "5", binary, *question.split(), "--identity", "keys/admin"], capture_output=True, text=True)
        answer = [" ".join(line.split()) for line in (done.stdout + done.stderr).splitlines() if line.strip()]
        lines += [f"$ fleetwave {question}", *answer[:limit]]
    lines += [f"The log of {name}, which leads:" if name else "No controller leads.", *(re.sub(r"^time=\S+T|level=INFO |node=\S+ ", "", line) for line in log)]
    note("look", since=began, why=why, lines=lines)


def describe(e: Event) -> str | None:
    match e["k"]:
        case "fault":
            return f"{e['what']} {' '.join(e['on'])}"
        case "order":
            return f"{e['method']}: {e['fate']} {e['answer'].get('message', '')}"
        case "command" | "cli":
            return f"fleetwave {' '.join(e['args'])}: exit {e['code']} {' '.join(e['text'].split()) if e['code'] else ''}"
        case "pushed":
            return f"pushed {' '.join(e['names'])}"
    return None


def explain(name: str, events: list[Event], findings: list[str], trouble: str | None) -> str:
    """Shows the fleet as it was when the first of these findings was made. If only the checker has made them, that is at the end."""
    looks = [e for e in events if e["k"] == "look"]
    if not looks:
        return f"The fleet of {name} was never looked at: {findings[:3]} {trouble}"
    seen = next((e for e in looks if e["why"] and any(e["why"] in finding for finding in findings)), looks[-1])
    latest = {text: e["t"] - seen["since"] for e in events if e["t"] <= seen["since"] and (text := describe(e))}  # Orders are repeated.
    before = [f"{latest[text]:6.1f} s {text}" for text in sorted(latest, key=latest.__getitem__)]
    title = f"The fleet of {name}, " + (f"when this failed: {seen['why']}" if seen["why"] else "at the end")
    errors = [error[:3 * WIDTH] for error in findings[:3] + (trouble or "").splitlines()[-3:]]
    return "\n  | ".join([line[:WIDTH] for line in [title, *before[-EVENTS:], *seen["lines"]]] + ["What failed:", *errors])
