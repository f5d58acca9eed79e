"""Cgroups outlast a scenario's namespaces, so their names begin with a prefix by which they are removed afterwards."""
import contextlib
import glob
import os

from harness.system import read, until

PREFIX_VARIABLE = "CGROUP_PREFIX"
CONTROLLERS = ("", "pids", "cpu")


def parent(controller: str) -> str | None:
    """Returns this process's cgroup in that controller's hierarchy of version 1, or else the root of version 2."""
    mounts = [line.split() for line in read("/proc/mounts").splitlines()]
    for _, controllers, own in (line.split(":", 2) for line in read("/proc/self/cgroup").splitlines()):
        for _, path, kind, options, *_ in mounts:
            if kind == "cgroup" and controller in set(options.split(",")) & set(controllers.split(",")):
                return path + own if os.path.isdir(path + own) else path  # A container has its own cgroup mounted as the root.
    return next((path for _, path, kind, *_ in mounts if kind == "cgroup2"), None)


def cgroup(name: str, controller: str = "") -> str | None:
    if not (folder := parent(controller)):
        return None
    os.mkdir(path := f"{folder}/{os.environ[PREFIX_VARIABLE]}{name}")
    return path


def remove_all(prefix: str) -> None:
    def gone() -> bool:
        tops = {top for folder in map(parent, CONTROLLERS) if folder for top in glob.glob(f"{folder}/{prefix}*")}
        for path in [folder for top in tops for folder, _, _ in os.walk(top, topdown=False)]:
            with contextlib.suppress(OSError):
                os.rmdir(path)
        return not tops
    until(gone, 30)
