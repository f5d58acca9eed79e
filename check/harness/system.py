"""Time, threads, commands and files."""
import contextlib
import os
import subprocess
import threading
import time
from collections.abc import Callable
from typing import Any


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def background(task: Callable[..., object], *args: object, **named: object) -> threading.Thread:
    thread = threading.Thread(target=task, args=args, kwargs=named, daemon=True)
    thread.start()
    return thread


def until(test: Callable[[], Any], limit: float, every: float = 0.1) -> Any:
    """Returns the first true result of test, or None after limit seconds."""
    end = now() + limit
    while not (result := test()):
        if now() > end:
            return None
        time.sleep(every)
    return result


def sh(command: str, **options: Any) -> str:
    done = subprocess.run(command, shell=True, capture_output=True, text=True, **options)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr.strip()}")
    return done.stdout.strip()


def read(path: str) -> str:
    with contextlib.suppress(OSError), open(path, errors="replace") as file:
        return file.read()
    return ""


def link(path: str) -> str:
    with contextlib.suppress(OSError):
        return os.readlink(path)
    return ""
