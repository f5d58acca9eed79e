"""The fleet of test/check/trains, in which each node has a network namespace and a service follows a repository. It needs cc and nft."""
import os
import sys
import time
from collections.abc import Callable
from typing import Any

from harness import rig
from harness.rig import BINARY, SOURCE

CHECK = os.path.join(SOURCE, 'test', 'check', 'trains')
sys.path[:0] = [CHECK, os.path.dirname(CHECK)]
import fleet  # type: ignore[import-not-found]  # noqa: E402
from fleet import background, need, now, sh, until  # noqa: E402, F401


def told(f: Any, *args: str) -> int:
    """Runs a command, prints its answer, and returns its exit code."""
    code, text = f.cli(*args)
    print(f'$ fleetwave {" ".join(args)}    [exit {code}]', *text.splitlines(), sep='\n    ')
    return code


def restore(f: Any, backup: str) -> None:
    """Loses the data of all controllers, and restores a backup."""
    f.kill(*f.controllers)
    f.note('lost')
    sh('rm -rf data/c1 data/c2 data/c3')
    f.start(*f.controllers)
    time.sleep(4)
    need(f.cli('restore', 'c1', '--reason', 'fire', '--accept-data-loss', '--backup', backup)[0] == 0, 'no restore')
    f.leader()
    time.sleep(6)


def play(scenario: Callable[[Any], Any], **size: Any) -> None:
    def in_child() -> Any:
        os.mkdir('bin')
        os.symlink(BINARY, 'bin/fleetwave')
        sh(f"cc -O2 -pthread -o bin/prog '{CHECK}/prog.c'")
        return scenario(fleet.Fleet(os.path.abspath('bin/fleetwave'), **size))
    rig.main(lambda: rig.reaping(in_child))
