#!/usr/bin/python3
"""A hostile program or build command. It tries each line of its list of targets, and adds what came of that to the record."""
import json, os, socket, sys, time


def connect(port):
    socket.create_connection(("127.0.0.1", int(port)), timeout=1).close()


def bind(port):
    with socket.socket() as s:
        s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1), s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        s.bind(("", int(port))), s.listen()


def dial(path):
    with socket.socket(socket.AF_UNIX) as s:
        s.connect(path)


WAYS = {"read": lambda path: open(path, "rb").read(1), "write": lambda path: open(path, "r+b").close(), "signal": lambda pid: os.kill(int(pid), 0),
        "replace": lambda folder: (os.mkdir(f"{folder}/spy"), os.rmdir(f"{folder}/spy")), "connect to": connect, "bind": bind, "dial": dial}


def look(who, targets):
    for way, target in json.load(open(targets)):
        try:
            reached = WAYS[way](target) or True
        except OSError:
            reached = False
        with open("/run/open/record.jsonl", "a") as record:
            record.write(json.dumps({"k": "reach", "t": time.clock_gettime(time.CLOCK_BOOTTIME), "who": who, "what": f"{way} {target}",
                                     "reached": bool(reached), "root": os.getuid() == 0}) + "\n")


if sys.argv[1:]:
    look(*sys.argv[1:])
while not sys.argv[1:]:  # As a program, it waits for each list.
    host = os.environ["FLEETWAVE_HOST"]
    if os.path.exists(targets := f"/run/open/targets/{host}"):
        look(f"a program on {host}", targets), os.remove(targets)
    time.sleep(0.2)
