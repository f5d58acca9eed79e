"""Serves the books of one shard, under the titles that its index gives them, and notes when it is up."""

import json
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


class Index:
    def __init__(self) -> None:
        self.load()

    def load(self) -> str:
        """Reads the link first, so that the version is that of the files."""
        link = os.environ["DATA_INDEX"]
        version = os.readlink(link)
        with open(os.path.join(os.path.dirname(link), version, "titles.json")) as titles:
            self.titles: dict[object, str] = json.load(titles)
        self.version = version
        return version

    def search(self) -> list[dict[str, object]]:
        return [{**book, "title": self.titles.get(book["title"], book["title"])} for book in search()]


def note(state: str) -> None:
    with open(os.environ["REPLICAS"], "a") as replicas:
        replicas.write(f"{SHARD} {os.environ['FLEETWAVE_HOST']} {state}\n")


signal.signal(signal.SIGTERM, lambda *_: sys.exit())
index = Index()
server = serving.listen(index.search, health=lambda: index.version, reload=index.load)
try:
    note("up")
    server.serve_forever()
finally:
    note("down")
