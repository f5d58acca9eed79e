"""Serves the books of one shard, and notes when it is up."""

import os
import signal
import sqlite3
import sys
from contextlib import closing

import serving

SHARD = os.environ["SHARD"]


def search() -> list[dict[str, object]]:
    with closing(sqlite3.connect(os.environ["DATABASE"], timeout=60)) as database:
        database.row_factory = sqlite3.Row
        return [dict(row) for row in database.execute("SELECT title FROM books WHERE shard = ?", [SHARD])]


def note(state: str) -> None:
    with open(os.environ["REPLICAS"], "a") as replicas:
        replicas.write(f"{SHARD} {os.environ['FLEETWAVE_HOST']} {state}\n")


signal.signal(signal.SIGTERM, lambda *_: sys.exit())
server = serving.listen(search)
try:
    note("up")
    server.serve_forever()
finally:
    note("down")
