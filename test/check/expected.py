"""Says which findings are those of open bugs, and which scenarios are random. Both checks use it under --ci."""
import re
from pathlib import Path

RANDOM = ["chaos", "mixed", "cold-mixed", "random-day", "random-day-with-ci", "random-day-without-canaries"]
KNOWN_BUGS = Path(__file__).resolve().parent.parent / "knownbugs"


def open_bug(scenario: str, promise: str, what: str) -> str | None:
    """Returns the id of the bug whose findings.txt has a line `SCENARIO PROMISE PATTERN` for this finding."""
    for path in sorted(KNOWN_BUGS.glob("*/findings.txt")):
        for line in path.read_text().splitlines():
            *where, pattern = line.split(" ", 2)
            if where == [scenario, promise] and re.match(pattern, what):
                return path.parent.name
    return None
