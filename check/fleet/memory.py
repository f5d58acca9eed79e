"""Builds that hosts keep frozen in memory, and so do not read again before a start."""
import ctypes
import glob
import os
import random
import time

from fleet.rig import PATIENCE, Fleet
from fleet.scenarios import promised
from fleet.suite import scenario
from fleet.undoing import programs
from harness.rig import need
from harness.system import link, until

FROZEN = "/run/fleetwave-build/"
FSCONFIG, FSPICK, AT_FDCWD, SET_FLAG, RECONFIGURE = 431, 433, -100, 0, 7


def remount(root: str, flag: bytes) -> None:
    """A frozen build is a file system that is in no folder, so mount(8) cannot name it."""
    call = ctypes.CDLL(None, use_errno=True).syscall
    fd = call(FSPICK, AT_FDCWD, root.encode(), 1)
    done = fd >= 0 and call(FSCONFIG, fd, SET_FLAG, flag, None, 0) == 0 and call(FSCONFIG, fd, RECONFIGURE, None, None, 0) == 0
    need(done, f"cannot remount {root}: {os.strerror(ctypes.get_errno())}")
    os.close(fd)


def damage_memory(f: Fleet, host: str, covertly: bool = True) -> None:
    """Makes each of a host's frozen builds writable, and changes it. Covertly, it puts the file's time back and freezes the build again."""
    held = [fd for pid in f.processes(host, "node") for fd in glob.glob(f"/proc/{pid}/fd/*") if link(fd) == "/"]
    f.fault("damage in memory", host)
    for root in need([root for root in held if os.path.exists(f"{root}/payload")], f"{host} has no frozen build"):
        remount(root, b"rw")
        before = os.stat(f"{root}/payload")
        with open(f"{root}/payload", "r+b") as file:
            file.seek(random.randrange(before.st_size - 6))
            file.write(b"damage")
        if covertly:
            os.utime(f"{root}/payload", ns=(before.st_atime_ns, before.st_mtime_ns))
            remount(root, b"ro")


def rough_day_in_memory(f: Fleet, megabytes: int) -> None:
    f.apply()
    builds = [f.settle(f"v{n}", megabytes=megabytes)["release"]["build"] for n in range(1, 5)]
    until(lambda: all(len(pids) == 1 for pids in programs(f).values()), PATIENCE)
    before = programs(f)
    need(all(link(f"/proc/{pids[0]}/cwd").startswith(FROZEN) for pids in before.values()), "the programs do not run from frozen builds")

    damage_memory(f, "h3")  # Its next agent has not seen that build sound.
    f.kill(*f.hosts)
    time.sleep(2)
    f.start(*f.hosts)
    time.sleep(5)
    f.fact("D58", programs(f) | {"h3": []} == before | {"h3": []}, "a program did not outlive the agent that had frozen its build")
    for host in f.hosts:
        f.strike(host, "program")
    f.due("P8", "v4", 30, "crashes after the agents were killed")

    builds += [f.settle(version, megabytes=megabytes)["release"]["build"] for version in ("v5", "v6")]
    damage_memory(f, "h1")
    damage_memory(f, "h2", covertly=False)
    with f.cut("h1"):
        f.strike("h1", "program")
        f.strike("h2", "program")
        f.due("P8", None, 30, "crashes after damage in memory")
    f.due("P8", "v6", PATIENCE, "after damage in memory")
    damage_memory(f, "h3")
    f.must("P5", "Rollback", service="app")
    f.due("P5", "v5", promised(10), "a rollback to a build that was damaged in memory")

    builds.append(f.settle("v7", megabytes=megabytes)["release"]["build"])
    with f.cut(*f.hosts):
        f.reboot(*f.hosts)
        f.due("P8", None, 30, "cut-off hosts lose power just after a success")
    f.due("P6", "v7", PATIENCE, "after a power cut")
    time.sleep(5)
    with f.cut(*f.hosts):
        f.power_off(*f.hosts)
        for nth, host in enumerate(f.hosts):  # Each has one damaged chunk, in another of its builds.
            f.mount(host)
            on_disk = [build for build in builds if os.path.exists(f"{f.data(host)}/builds/{build}")]
            need(f.damage(host, on_disk[nth % len(on_disk)]), f"{host} has no file of a build")
        f.start(*f.hosts)
        f.due("D68", None, 30, "cut-off hosts boot with one damaged chunk")
    f.due("P6", "v7", PATIENCE, "after damage on the disks")


@scenario(110, hosts=3, disks="h")
def frozen_by_default(f: Fleet) -> None:
    """Builds are large enough to be frozen unasked. Agents are killed, memory and disks are damaged, and cut-off hosts lose power."""
    rough_day_in_memory(f, megabytes=36)


@scenario(90, hosts=3, disks="h", in_memory=3)
def frozen_deltas(f: Fleet) -> None:
    """The same with --build-memory, and small builds that the disk has only as deltas."""
    rough_day_in_memory(f, megabytes=0)
