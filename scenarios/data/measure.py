#!/usr/bin/env python3
"""Measures data services in a fleet of the lab's. Run it with `fleetwave-lab run --beside`, as scenarios/README.md shows."""
import argparse
import glob
import json
import os
import random
import re
import select
import subprocess
import sys
import time
from typing import Any

HERE = os.path.dirname(os.path.abspath(__file__))
WORK = os.path.join(os.environ["SCRATCH"], "data")
AT_ONCE = "rollout: {waves: [100], bake: 0s}"


def fleetwave(*args: str) -> str:
    done = subprocess.run([os.environ["FLEETWAVE"], *args], stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"fleetwave {' '.join(args)} exited with {done.returncode}:\n{done.stdout}{done.stderr}")
    return done.stdout


def write(name: str, content: bytes | bytearray) -> str:
    os.makedirs(os.path.dirname(path := os.path.join(WORK, name)), exist_ok=True)
    with open(path, "wb") as file:
        file.write(content)
    return path


def apply(text: str, *flags: str) -> None:
    fleetwave("apply", write("services.yaml", text.encode()), *flags)


def timed(*args: str) -> float:
    began = time.monotonic()
    fleetwave(*args)
    return time.monotonic() - began


def hosts() -> list[Any]:
    return [host["node"] for host in json.loads(fleetwave("hosts", "--json", "--limit", "1000"))["hosts"]]


def processes(word: bytes) -> dict[str, list[bytes]]:
    """Returns the arguments of each process that has this one, by its folder in /proc."""
    found = {}
    for folder in glob.glob("/proc/[0-9]*"):
        try:
            with open(f"{folder}/cmdline", "rb") as file:
                if word in (args := file.read().split(b"\0")):
                    found[folder] = args
        except OSError:
            pass
    return found


def received() -> dict[str, int]:
    """Returns the bytes that have come over each host's link, with all headers, by its network namespace."""
    total = {}
    for folder in processes(b"agent"):
        with open(f"{folder}/net/dev") as devices:
            lines = [line.replace(":", " ").split() for line in list(devices)[2:]]
        total[os.readlink(f"{folder}/ns/net")] = sum(int(line[1]) for line in lines if line[0] != "lo")
    return total


def start_readers(name: str, read: str) -> None:
    apply(f"name: leaf\n{AT_ONCE}\nrun:\n  command: [/usr/bin/python3, -S, reader.py, DATA_{name.upper()}]\n  listen: ':8900'\n  health: {{http: /, interval: 5s}}\n"
          f"  reads:\n    {name}: {{{read}reload: SIGHUP, confirm: {{http: /}}}}\n")
    fleetwave("ship", "leaf", f"{HERE}/reader.py")


def shards(options: argparse.Namespace) -> None:
    """Ships twelve new shards, and then the same with a twentieth of each changed in a hundred places."""
    size, chance = int(options.mb * 1e6), random.Random()
    for i, host in enumerate(sorted(hosts(), key=lambda host: (host["region"], host["name"]))):
        fleetwave("hosts", "label", host["name"], "--set", f"shard={i % 12}")
    apply(f"name: index\nfor_each: {{shard: 0..11}}\nreaders: leaf\n{AT_ONCE}\n")
    for shard in range(12):
        write(f"empty/{shard}/index", str(shard).encode())
        content = bytearray(os.urandom(size))
        write(f"fresh/{shard}/index", content)
        for place in range(100):
            at = place * (size // 100) + chance.randrange(size // 100 - size // 2000)
            content[at:at + size // 2000] = os.urandom(size // 2000)
        write(f"refreshed/{shard}/index", content)
    fleetwave("ship", "index", f"{WORK}/empty", "--each")
    start_readers("index", "by: shard, ")
    floor = size * 8 / (options.host_mbit * 1e6)
    for name, more in [("fresh", []), ("refreshed", ["--base", f"{WORK}/fresh"])]:
        before = received()
        took = timed("ship", "index", f"{WORK}/{name}", "--each", *more)
        most = max(count - before[host] for host, count in received().items())
        print(f"{name}: {took:.1f} s, which is {took / floor:.2f} floors of a whole shard; a host received at most {most / size:.3f} times its shard")


def flag(_: argparse.Namespace) -> None:
    """Ships a flag ten times. Each time runs from the start of the command to its end, after every program has confirmed."""
    apply(f"name: flags\nreaders: leaf\n{AT_ONCE}\n")
    fleetwave("ship", "flags", write("flags.json", b"0"))
    start_readers("flags", "")
    programs, times = processes(b"reader.py").keys(), []
    for value in range(1, 11):
        time.sleep(3)
        times.append(timed("ship", "flags", write("flags.json", str(value).encode())))
    print(f"a flag on {len(programs)} hosts: " + ", ".join(f"{took:.2f}" for took in times) + " s")
    if programs != processes(b"reader.py").keys():
        sys.exit("a program was restarted")


def day(options: argparse.Namespace) -> None:
    """Has the scenario's service read some data, and ships that every so often until the steps have ended."""
    apply("name: model\nreaders: search\nrollout: {waves: [25, 100], bake: 5s, deadline: 6m}\n")
    fleetwave("ship", "model", write("model", os.urandom(1_000_000)))
    reads = "run:\n  reads:\n    model: {reload: watch, confirm: {command: readlink $DATA_MODEL}}\n"
    apply(re.sub("^run:\n", reads, fleetwave("config", "search"), flags=re.M), "--hold")  # An early commit takes it along.
    outcomes: list[subprocess.Popen[bytes]] = []
    while not select.select([sys.stdin], [], [], options.every or None)[0]:
        command = [os.environ["FLEETWAVE"], "ship", "model", write(f"model-{len(outcomes)}/model", os.urandom(1_000_000)), "--if-idle"]
        outcomes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    codes = [ship.wait() for ship in outcomes]
    print(f"data: {codes.count(0)} shipments succeeded, {codes.count(3)} were rolled back, and {codes.count(4)} found the one before still running")
    print(fleetwave("history", "model", "--limit", "100"))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("what", choices=["shards", "flag", "day"])
parser.add_argument("--mb", type=float, default=500, help="the size of a shard")
parser.add_argument("--host-mbit", type=float, default=100, help="as in the scenario")
parser.add_argument("--every", type=float, default=20, help="the seconds between two shipments of a day; 0 for none")
arguments = parser.parse_args()
{"shards": shards, "flag": flag, "day": day}[arguments.what](arguments)
