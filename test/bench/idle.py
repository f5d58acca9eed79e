#!/usr/bin/env python3
"""Has many services follow one repository, and prints what that costs a builder while idle, and for a commit to one of them.

The repository is a folder, so the git server's processor time is part of the builder's.
"""

from __future__ import annotations

import argparse
import json
import os
import subprocess
import time
from pathlib import Path

from local_fleet import SERVICE, Fleet, add_options, git, running_fleet


def commit(fleet: Fleet, files: dict[str, str], parent: str = "") -> str:
    stream = "commit refs/made\ncommitter Bench <bench@example.com> 1800000000 +0000\ndata 4\nEdit\n" + (f"from {parent}\n" if parent else "")
    stream += "".join(f"M 644 inline {path}\ndata {len(text)}\n{text}\n" for path, text in files.items())
    subprocess.run(["git", "-C", str(fleet.origin), "fast-import", "--quiet"], input=stream, text=True, check=True)
    return git(fleet.origin, "rev-parse", "refs/made")


def processor_seconds(pid: int) -> float:
    """Returns those of a process, and of the children that it has waited for."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


def measure(fleet: Fleet, options: argparse.Namespace) -> dict[str, float]:
    others = [f"part-{i}" for i in range(options.services - 1)]
    first = commit(fleet, {f"apps/{name}/text": "1" for name in [SERVICE, *others]})
    fleet.merge(first)

    def source(name: str) -> dict[str, object]:
        return {"repository": f"file://{fleet.origin}", "paths": [f"apps/{name}"], "build": f"cp -r apps/{name} out", "output": "out"}

    file = fleet.folder / "others.yaml"  # They have no hosts, since only the builder is measured.
    file.write_text(json.dumps([{"name": name, "source": source(name), "run": {"command": "sleep 9999"}, "hosts": {"role": "none"}} for name in others]))
    fleet.command("apply", str(file))
    fleet.apply(source(SERVICE), "cat text")
    fleet.await_shipped(first)
    for name in others:
        while not any(c.get("build") for c in json.loads(fleet.command("commits", name, "--json")).get("commits", [])):
            time.sleep(0.5)

    builder = fleet.builders[0].pid
    before = processor_seconds(builder)
    time.sleep(options.seconds)
    idle = (processor_seconds(builder) - before) / options.seconds

    before, began = processor_seconds(builder), time.monotonic()
    second = commit(fleet, {f"apps/{SERVICE}/text": "2"}, first)
    fleet.merge(second)
    fleet.await_shipped(second)
    assert fleet.answers() == {"2"}
    time.sleep(3)  # Every service has seen it by then.
    further = processor_seconds(builder) - before - idle * (time.monotonic() - began)
    return {"services": options.services, "idle_cores": round(idle, 3), "further_cpu_s_for_a_commit": round(further, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    parser.add_argument("--services", type=int, default=200)
    parser.add_argument("--seconds", type=float, default=20, help="how long the idle builder is watched")
    options = parser.parse_args()
    with running_fleet(options) as fleet:
        print(json.dumps(measure(fleet, options)))


if __name__ == "__main__":
    main()
