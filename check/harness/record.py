"""A scenario's record is a file of JSON lines. Each event has its kind under "k", and its time on the boot clock under "t"."""
import json
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from harness.system import read

FILE = "record.jsonl"
Event = dict[str, Any]


class Finding(NamedTuple):
    promise: str
    what: str
    conflict: str | None = None  # Names two promises that no program could both keep here. Such a finding fails nothing.


def load(path: str) -> list[Event]:
    whole_lines = read(path).split("\n")[:-1]
    return sorted(map(json.loads, whole_lines), key=lambda e: e["t"])


def false_facts(facts: Iterable[Event]) -> Iterator[Finding]:
    return (Finding(e["promise"], e["what"], e.get("conflict")) for e in facts if not e["holds"])
