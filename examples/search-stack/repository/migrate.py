"""Changes the schema. Each commit replaces CHANGE, so none may be skipped or run twice."""

import os
import sqlite3
import time

CHANGE = """
CREATE TABLE books (shard, title);
INSERT INTO books VALUES ('1', 'ulysses'), ('2', 'emma'), ('3', 'dracula');
"""

with open(os.environ["RUNS"], "a") as runs:
    print(os.environ["FLEETWAVE_BUILD"][:12], "on", os.environ["FLEETWAVE_HOST"], file=runs)
time.sleep(2)  # A real table is larger.
sqlite3.connect(os.environ["DATABASE"], timeout=60).executescript(f"BEGIN EXCLUSIVE; {CHANGE} COMMIT;")
