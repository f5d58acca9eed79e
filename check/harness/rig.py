"""What every fleet under test has: a record, an admin who calls the API, and a network namespace for each node.

A rig lives in fresh pid, mount and network namespaces (play.py sees to that), so no packet can leave, and every process, mount and
loop device goes when its scenario ends. It only records. Its suite's rules judge.
"""
import contextlib
import http.client
import json
import os
import ssl
from collections.abc import Iterable, Iterator
from typing import Any, TypeVar

from harness import record
from harness.system import link, now

PORT, FRONT = 7400, 8080
REGIONS = ["east", "west", "south"]
T = TypeVar("T")


class NotStaged(Exception):
    """The scenario could not bring about the situation that it is meant to test."""


def need(result: T | None, what: object) -> T:
    if not result:
        raise NotStaged(what)
    return result


class Rig:
    def __init__(self, binary: str) -> None:
        self.binary, self.dir = binary, os.getcwd()
        self.journal = os.open(record.FILE, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self.ip: dict[str, str] = {}
        self.tls: ssl.SSLContext | None = None

    # The record

    def note(self, kind: str, /, **fields: object) -> None:
        os.write(self.journal, (json.dumps({"k": kind, "t": now(), **fields}) + "\n").encode())

    def saw(self, what: str) -> None:
        self.note("saw", what=what)

    def fact(self, promise: str, holds: T, what: str, conflict: str | None = None) -> T:
        """Records a claim that the scenario has tested. what says how it failed, and conflict is as in a Finding."""
        self.note("fact", promise=promise, holds=bool(holds), what=what, conflict=conflict)
        return holds

    def fault(self, what: str, *names: str) -> None:
        """Records a fault of Fleetwave's own nodes, or of git."""
        self.note("fault", what=what, on=names, outside=False)

    @contextlib.contextmanager
    def span(self, kind: str, /, **fields: object) -> Iterator[None]:
        """Records a stretch of time. It is open, in the record, until the block ends."""
        began = now()
        self.note(kind, since=began, open=True, **fields)
        try:
            yield
        finally:
            self.note(kind, since=began, **fields)

    # The API

    def credentials(self, name: str | None) -> ssl.SSLContext:
        tls = ssl.create_default_context(cafile="keys/admin/ca.pem")
        if name:
            tls.load_cert_chain(f"keys/{name}/cert.pem", f"keys/{name}/key.pem")
        return tls

    def connection(self, at: str, timeout: float, tls: ssl.SSLContext | None = None) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(self.ip[at], PORT, context=tls or self.tls, timeout=timeout)

    def reply(self, conn: http.client.HTTPConnection, method: str, body: dict[str, Any]) -> http.client.HTTPResponse:
        path = "/fleetwave.v1." + (method if "/" in method else "Control/" + method)
        conn.request("POST", path, json.dumps(body), {"Content-Type": "application/json"})
        return conn.getresponse()

    # Processes

    def pids_on(self, name: str) -> list[int]:
        netns = f"net:[{os.stat('/run/netns/' + name).st_ino}]"
        return [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and link(f"/proc/{pid}/ns/net") == netns]

    def send(self, pids: Iterable[int], how: int) -> None:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, how)
