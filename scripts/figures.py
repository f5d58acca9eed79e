#!/usr/bin/env python3
"""Plays rows of docs/PERFORMANCE.md side by side, and prints one line for each. It needs PyYAML, and root for real processes.

A row is NAME[:SEED,...][@CORES], as in bad-day:21@0-7. Give days cores of their own, and play the rows that move one build alone.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import yaml  # type: ignore[import-untyped]

ROOT = Path(__file__).resolve().parent.parent
Record = dict[str, Any]


@dataclass(frozen=True)
class Row:
    # The lab's command, with its flags.
    command: str
    # The scenario's file, unless it has the row's name.
    file: str = ""
    # These replace keys of its step of commits, and of its fleet.
    commits: Record = field(default_factory=dict)
    fleet: Record = field(default_factory=dict)


ROWS = {
    "slow-day": Row("run", commits={"count": 110}),
    "bad-day": Row("run", commits={"count": 170}),
    "heavy-day": Row("run", commits={"count": 150}, fleet={"host_memory_mb": 800}),
    "fast-relink": Row("run"),
    "fast-links": Row("run"),
    "nine-regions": Row("run"),
    "relink": Row("run"),
    "corvane-day": Row("sim --delta-pieces 16"),
    "corvane-bad-day": Row("sim --delta-pieces 16"),
    "slow-fixes": Row("sim --delta-pieces 16", "corvane-bad-day", {"fixed_after": 310}),
    "none-bad": Row("sim --delta-pieces 16", "corvane-bad-day", {"bad": {}}),
    "slow-builds": Row("sim"),
    "many-faults": Row("sim"),
    "longer-build": Row("sim"),
    "late-fault": Row("sim"),
}


def scenario_of(name: str, seed: int) -> Record:
    row = ROWS[name]
    scenario: Record = yaml.safe_load((ROOT / "scenarios" / f"{row.file or name}.yaml").read_text())
    scenario["seed"] = seed
    scenario["fleet"].update(row.fleet)
    if commits := scenario["steps"][0].get("commits"):
        commits.update(row.commits)
        commits["bad"] = {position: fault for position, fault in commits["bad"].items() if position < commits["count"]}
    return scenario


def figures_of_day(step: Record, commits: Record) -> Record:
    bad = set(commits["bad"])

    def bad_and_sound(key: str) -> str | None:
        positions = set(step.get(key) or [])
        return f"{len(positions & bad)}+{len(positions - bad)}" if key in step else None

    return {
        **{key: step["merge_to_healthy_s"][key] for key in ("p50", "p99")},
        "uncounted": len(step.get("never_sound", []) + step.get("need_a_bad_one", [])) or None,
        "bad": len(bad),
        **{key: bad_and_sound(key) for key in ("held", "reverted")},
        "reverted_after": step.get("reverted_after_s"),
        "overtaken": len(step.get("overtaken", [])),
        "rolled_back": step["rolled_back"],
        "hosts_on_bad": step["hosts_on_bad_builds"],
        "builds_each": step.get("builds") and step["builds"] / commits["count"],
        "host_written": step.get("host_written_copies"),
    }


def figures_of_build(step: Record) -> Record:
    keys = ("seconds", "staged_s", "floor_s", "wan_copies_per_region", "cpu_s_per_gb", "agent_cpu_s_per_gb")
    return {key: step.get(key) for key in keys}


def play(name: str, seed: int, cores: str, options: argparse.Namespace) -> tuple[bool, str]:
    """Returns whether the run was ok, and its line."""
    out, scenario = options.out / f"{name}-{seed}", scenario_of(name, seed)
    out.mkdir(parents=True, exist_ok=True)
    file, log, result_file = out / "scenario.yaml", out / "run.log", out / "result.json"
    file.write_text(yaml.safe_dump(scenario))
    result_file.unlink(missing_ok=True)
    lab = ROWS[name].command.split()
    command = ["timeout", str(options.limit), options.lab, *lab, str(file), f"--out={out}"]
    command += ["--data=/dev/shm"] if lab[0] == "run" else []
    with log.open("w") as output:
        code = subprocess.call(["taskset", "-c", cores, *command] if cores else command, stdout=output, stderr=subprocess.STDOUT)
    if not result_file.exists():
        return False, f"{name}:{seed} NO RESULT, exit code {code}: {log.read_text()[-160:].strip()}"

    result, commits, figures = json.loads(result_file.read_text()), scenario["steps"][0].get("commits"), {}
    for step in result["steps"] or []:
        figures = figures_of_day(step, commits) if "merge_to_healthy_s" in step else figures_of_build(step)
    words = [f"{key}={value:.4g}" if isinstance(value, float) else f"{key}={value}" for key, value in figures.items() if value is not None]
    if violations := result["violations"]:
        words.append(f"NOT OK, first of {len(violations)}: {violations[0][:200]}")
    elif code:
        words.append(f"NOT OK, exit code {code}")
    return code == 0, " ".join([f"{name}:{seed}", *words])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="held=3+0 means three bad commits and no sound one.")
    parser.add_argument("rows", nargs="+", metavar="ROW", help="any of " + ", ".join(ROWS))
    parser.add_argument("--lab", default=str(ROOT / "bin/fleetwave-lab"), help="the lab of the version to time")
    parser.add_argument("--out", type=Path, default=ROOT / "out/figures", help="the folder for results and logs")
    parser.add_argument("--limit", type=int, default=0, metavar="SECONDS", help="end each run after so long")
    options = parser.parse_args()
    runs = []
    for row in options.rows:
        what, _, cores = row.partition("@")
        name, _, seeds = what.partition(":")
        if name not in ROWS:
            parser.error(f"there is no row {name}")
        runs += [(name, int(seed), cores) for seed in (seeds or "21").split(",")]
    with ThreadPoolExecutor(len(runs)) as pool:
        played = [pool.submit(play, *run, options) for run in runs]
    print(*(run.result()[1] for run in played), sep="\n")
    return 0 if all(run.result()[0] for run in played) else 1


if __name__ == "__main__":
    sys.exit(main())
