"""A fleet on this machine, with services that follow one repository."""

from __future__ import annotations

import argparse
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

SERVICE = "bench"
PORT = 8471
PATIENCE_S = 1800
Record = dict[str, Any]

# Each host runs this. It tells every client what a command printed in the build's folder.
PROGRAM = """
import os, socketserver, subprocess, sys
said = subprocess.run(sys.argv[1], shell=True, check=True, stdout=subprocess.PIPE).stdout
class Tell(socketserver.BaseRequestHandler):
    def handle(self):
        self.request.sendall(said)
socketserver.TCPServer(("127.0.0.1", int(os.environ["PORT"])), Tell).serve_forever()
"""


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("fleetwave", type=os.path.abspath, help="the binary")
    parser.add_argument("--source", action="append", default=[], metavar="'KEY: VALUE'", help="a further key of the service's source")
    parser.add_argument("--builders", type=int, default=1, help="how many builders there are, each with a home of its own")
    parser.add_argument("--builder-flag", action="append", default=[], metavar="FLAG", help="for every builder, as in --builder-flag=--jobs=4")
    parser.add_argument("--no-build-user", action="store_true", help="let builds run as the builder, for tools that only root can reach")
    parser.add_argument("--shared-cache", action="store_true", help="start nginx as a cache that the builders share")
    parser.add_argument("--dir", help="where to make the temporary folder")
    parser.add_argument("--keep", action="store_true", help="leave that folder, which has the logs")


def git(repository: Path, *args: str) -> str:
    return subprocess.check_output(["git", "-C", str(repository), "-c", "gc.auto=0", *args], text=True).strip()


def environment_with_home(home: Path) -> dict[str, str]:
    """Returns an environment in which no build tool shares a cache with another home."""
    home.mkdir(parents=True, exist_ok=True)
    toolchains = os.environ.get("RUSTUP_HOME", str(Path.home() / ".rustup"))
    places = {"HOME": "", "XDG_CACHE_HOME": ".cache", "GOCACHE": "go-build", "CARGO_HOME": ".cargo"}
    return {**os.environ, "RUSTUP_HOME": toolchains, **{name: str(home / place) for name, place in places.items()}}


def wall_time(stamp: Record) -> float:
    return int(stamp["wall_unix_ms"]) / 1000


class Fleet:
    def __init__(self, options: argparse.Namespace, folder: Path, cleanup: ExitStack) -> None:
        self.options, self.folder, self.cleanup = options, folder, cleanup
        self.origin = folder / "origin.git"
        git(folder, "init", "--quiet", "--bare", "--initial-branch=main", str(self.origin))
        dev = self.start([options.fleetwave, "dev", "--json", "--hosts=1", f"--dir={folder}/fleet"], stdout=subprocess.PIPE)
        assert dev.stdout
        self.identity = json.loads(dev.stdout.readline())["identity"]
        self.command("hosts", "retire", "builder-us-east", "--reason=the benchmark starts its own builders")
        flags = options.builder_flag + (self.start_cache() if options.shared_cache else [])
        flags.append("--trust-committers" if options.no_build_user else "--build-user=nobody")
        self.builders = [self.start_builder(f"builder-{i}", flags) for i in range(options.builders)]

    def start(self, args: list[str], **how: Any) -> subprocess.Popen[bytes]:
        with (self.folder / "processes.log").open("ab") as log:
            process = subprocess.Popen(args, stderr=log, start_new_session=True, **how)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.send_signal, signal.SIGCONT)
        self.cleanup.callback(process.terminate)
        return process

    def start_builder(self, name: str, flags: list[str]) -> subprocess.Popen[bytes]:
        own, prefix = self.folder / name, []
        if self.options.builders > 1:  # On machines of their own they would all have one path, which some caches go by.
            real, own = own, self.folder / "builder"
            (real / "home").mkdir(parents=True)
            prefix = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" "$1"; shift; exec "$@"', str(real), str(own)]
        token = self.command("token", "create", "--role=builder").strip()
        node = [f"--name={name}", "--region=us-east", f"--identity={own}/identity", f"--data={own}/data"]
        environment = {**environment_with_home(own / "home"), "FLEETWAVE_TOKEN": token}
        return self.start([*prefix, self.options.fleetwave, "builder", *node, *flags], env=environment)

    def start_cache(self) -> list[str]:
        """Starts nginx with the example's settings, and returns the builders' flags for it."""
        folder, password = self.folder / "cache", secrets.token_hex(16)
        (folder / "files").mkdir(parents=True)
        (folder / "files").chmod(0o777)  # The workers of nginx may be another user.
        (folder / "users").write_text(f"builders:{{PLAIN}}{password}\n")
        (folder / "login").touch(0o600)
        (folder / "login").write_text(f"builders:{password}\n{secrets.token_hex(16)}\n")
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        server = (Path(__file__).resolve().parents[2] / "examples/build-cache/nginx.conf").read_text()
        server = server.replace("listen 8080", f"listen {address}").replace("/var/cache/fleetwave-builds", f"{folder}/files")
        server = server.replace("/etc/nginx/builders.htpasswd", f"{folder}/users")
        (folder / "nginx.conf").write_text(f"daemon off; pid {folder}/pid; error_log stderr; events {{}} http {{ {server} }}")
        self.start(["nginx", "-e", "stderr", "-c", f"{folder}/nginx.conf"])
        return [f"--cache=http://{address}", f"--cache-login-file={folder}/login"]

    def let_only_one_work(self, number: int | None) -> None:
        """Suspends every other builder, as if it were busy. None lets all of them work."""
        for i, builder in enumerate(self.builders):
            builder.send_signal(signal.SIGCONT if number is None or i == number % len(self.builders) else signal.SIGSTOP)

    def command(self, *args: str) -> str:
        return subprocess.check_output([self.options.fleetwave, f"--identity={self.identity}", *args], text=True)

    def apply(self, source: Record, run_command: str) -> None:
        source = {"repository": f"file://{self.origin}", **source}
        keys = [f"{key}: {json.dumps(value)}" for key, value in source.items() if value] + self.options.source
        python = shutil.which("python3", path=os.defpath) or sys.executable  # A program's user may not reach one in a home folder.
        run = {"command": [python, "-c", PROGRAM, run_command], "listen": f":{PORT}", "drain": "1s"}
        lines = [f"name: {SERVICE}", f"run: {json.dumps(run)}", "rollout: {waves: [100], bake: 0s}", "source:", *("  " + key for key in keys)]
        file = self.folder / "service.yaml"
        file.write_text("\n".join(lines) + "\n")
        self.command("apply", str(file))

    def merge(self, commit: str) -> float:
        """Moves the branch to a commit, and returns the time."""
        git(self.origin, "update-ref", "refs/heads/main", commit)
        return time.time()

    def force_push(self, commit: str) -> float:
        """Moves the branch to a commit that lacks its head, has the fleet accept that, and returns the time."""
        self.merge(commit)
        accept = [self.options.fleetwave, f"--identity={self.identity}", "accept", commit]
        deadline = time.monotonic() + PATIENCE_S
        while (tried := subprocess.run(accept, capture_output=True, text=True)).returncode:  # A builder must have seen the tip.
            if time.monotonic() > deadline:
                sys.exit(tried.stderr)
            time.sleep(0.5)
        return time.time()

    def commits(self, limit: int = 20) -> dict[str, Record]:
        return {c["id"]: c for c in json.loads(self.command("commits", SERVICE, "--json", f"--limit={limit}")).get("commits", [])}

    def await_commit(self, commit: str, reached: Callable[[Record], object], may_fail: bool = False) -> Record:
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            record = self.commits(100).get(commit, {})
            if reached(record):
                return record
            if record.get("build_failure") and not may_fail:
                sys.exit(f"commit {commit} did not build: {record['build_failure']}")
            if any(builder.poll() is not None for builder in self.builders):
                sys.exit("a builder has stopped:\n" + (self.folder / "processes.log").read_text()[-2000:])
            time.sleep(0.25)
        sys.exit("gave up waiting:\n" + self.command("status", SERVICE))

    def await_shipped(self, commit: str) -> Record:
        return self.await_commit(commit, lambda record: record.get("shipped"))

    def answers(self) -> set[str]:
        """Returns what the hosts' programs say, each on one line."""
        said = set()
        for host in json.loads(self.command("hosts", "--json"))["hosts"]:
            with socket.create_connection((host["node"]["address"].partition(":")[0], PORT), timeout=30) as connection:
                said.add(" ".join(connection.makefile().read().split()))
        return said


@contextmanager
def running_fleet(options: argparse.Namespace) -> Iterator[Fleet]:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))  # The fleet would otherwise run on.
    with ExitStack() as cleanup:
        folder = Path(tempfile.mkdtemp(prefix="bench", dir=options.dir)).resolve()
        folder.chmod(0o755)
        if options.keep:
            print(f"the files are in {folder}", file=sys.stderr)
        else:
            cleanup.callback(shutil.rmtree, folder, ignore_errors=True)
        yield Fleet(options, folder, cleanup)


class Desk:
    """One kept work tree, as an engineer has. Its time is the floor."""

    def __init__(self, fleet: Fleet, name: str = "desk") -> None:
        self.tree = fleet.folder / name
        self.environment = environment_with_home(fleet.folder / f"{name}-home")
        git(fleet.folder, "init", "--quiet", name)
        (self.tree / ".git/objects/info/alternates").write_text(f"{fleet.origin}/objects\n")

    def run(self, command: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(["bash", "-ec", command], cwd=self.tree, env=self.environment, capture_output=True, text=True)

    def build(self, commit: str, command: str) -> float:
        """Returns the seconds that it takes to check a commit out and to build it."""
        began = time.monotonic()
        git(self.tree, "checkout", "--quiet", "--force", "--detach", commit)
        if (result := self.run(command)).returncode:
            sys.exit(f"commit {commit} does not build in a kept tree:\n{result.stdout}{result.stderr}")
        return time.monotonic() - began
