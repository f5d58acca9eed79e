"""Reproductions of open bugs, which ../../knownbugs describes. They ship small Python servers. With --control each leaves its trigger out."""
import glob
import http.client
import os
import shutil
import signal
import time
from pathlib import Path

from fleet.rig import Fleet
from fleet.suite import scenario
from harness.catalog import OPTIONS
from harness.cgroups import cgroup
from harness.rig import FRONT, need
from harness.system import background, now, read, sh, until

# Both answer with their version. The second fails if the request accepts the encoding "boom".
SERVER = """#!/usr/bin/python3
VERSION = "%s"
import http.server, os
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", str(len(VERSION)))
        self.end_headers()
        self.wfile.write(VERSION.encode())
    def log_message(self, *args): pass
http.server.HTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
TOUCHY_SERVER = """
import http.server, os
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(500 if self.headers["Accept-Encoding"] == "boom" else 200)
        self.end_headers()
        self.wfile.write(b"%s")
    def log_message(self, *_): pass
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""


def write_server(folder: str, version: str, source: str = SERVER) -> str:
    os.makedirs(folder, exist_ok=True)
    Path(folder, "server").write_text(source % version)
    Path(folder, "server").chmod(0o755)
    return folder


def run(f: Fleet, *args: str) -> None:
    code, answer = f.cli(*args, timeout=90)
    need(code == 0, f"`{' '.join(args)}` exited with {code}: {answer}")


def apply(f: Fleet, text: str) -> None:
    Path("web.yaml").write_text("name: web\n" + text)
    run(f, "apply", "web.yaml")


def get(f: Fleet, host: str, path: str = "/", encoding: str = "identity") -> str:
    """Returns the status and the body, as "200 v1", or nothing."""
    conn = http.client.HTTPConnection(f.ip[host], FRONT, timeout=2)
    try:
        conn.request("GET", path, headers={"Accept-Encoding": encoding})
        reply = conn.getresponse()
        return f"{reply.status} {reply.read().decode()}"
    except (OSError, http.client.HTTPException):
        return ""
    finally:
        conn.close()


@scenario(100, controllers=1, relays=1, hosts=1)
def slow_reboot_with_build_memory(f: Fleet) -> None:
    """A host with --build-memory reboots while it is cut off. The time goes by bytes for each core. To stay small, this ships 17 builds of
    40 MB, and gives the host a fortieth of a core from the reboot on."""
    f.kill("h1")
    f.cgroup["h1"] = cgroup("h1", "cpu")
    quota = Path(f"{f.cgroup['h1']}/cpu.cfs_quota_us")
    need(quota.exists(), "this needs the cpu controller of cgroup v1")
    sh("cp -a data/h1 disk && mount --bind disk data/h1")  # The other nodes' data is in memory.
    f.args["h1"] += [] if OPTIONS.control else ["--build-memory", "200MB"]
    f.start("h1")
    apply(f, f'run: {{command: [/usr/bin/python3, -S, server], listen: ":{FRONT}", health: {{http: /}}}}\nrollout: {{waves: [100], bake: 0s}}\n')
    data, base = bytearray(os.urandom(40 << 20)), ""
    for i in range(17):
        for at in range(8 * i, len(data), 1 << 16):
            data[at:at + 8] = os.urandom(8)
        folder = write_server(f"images/v{i}", f"v{i}")
        Path(folder, "data").write_bytes(data)
        run(f, "ship", folder, "-s", "web", *["--base", base] * bool(base))
        if base:
            shutil.rmtree(base)
        base = folder
    f.kill(*f.nodes, how=signal.SIGTERM)
    sh(f"{f.binary} drain --data {f.dir}/data/h1")
    quota.write_text("2500")
    began = now()
    f.start("h1")
    need(until(lambda: get(f, "h1").startswith("200"), 100), "the host never served")
    took, links = now() - began, len(glob.glob("data/h1/builds/*/link"))
    f.fact("D33", took <= 30, f"with {links} links on its disk, the host served after {took:.0f} s")


@scenario(40, controllers=1, relays=1, hosts=1)
def crash_while_the_agent_hangs(f: Fleet) -> None:
    """A program crashes while its host's agent, which an upgrade has brought, is frozen."""
    apply(f, f'run: {{command: ./server, listen: ":{FRONT}", health: {{http: /}}}}\nrollout: {{waves: [100], bake: 0s}}\n')
    run(f, "ship", write_server("images/v1", "v1"), "-s", "web")
    Path("images/new").write_bytes(Path(f.binary).read_bytes() + b"\0")
    run(f, "upgrade", "images/new", "--waves", "100", "--bake", "1s")
    (agent,) = set(f.processes("h1", "node")) - {f.procs["h1"].pid}
    if not OPTIONS.control:
        f.fault("freeze the agent", "h1")
        f.send([agent], signal.SIGSTOP)
    programs = need([pid for pid in f.pids_on("h1") if "./server" in read(f"/proc/{pid}/cmdline")], "no program runs")
    f.send(programs[:1], signal.SIGKILL)
    began = now()
    time.sleep(0.5)
    need(until(lambda: get(f, "h1") == "200 v1", 60), "the host never served again")
    took = now() - began
    f.fact("D58", took <= 10, f"the program was down for {took:.0f} s")


@scenario(90, relays=3, regions=3, builders=1)
def stranger_with_a_usual_header(f: Fleet) -> None:
    """A stranger sends a harmful request, for the URL that customers use, only to the hosts that have the new build. In the control,
    all hosts get it alike."""
    def merge(version: str) -> str:
        write_server("repo", version, TOUCHY_SERVER)
        f.git("add .")
        f.git(f"commit -qm 'Version {version}'")
        f.git("push -q ../repo.git main")
        return f.git("rev-parse HEAD")

    def customers(host: str) -> None:
        while True:
            get(f, host)
            time.sleep(0.03)

    def stranger(host: str) -> None:
        while True:
            if get(f, host, "/version") == "200 two" or OPTIONS.control:
                for _ in range(5):
                    get(f, host, "/", "boom")
            time.sleep(0.05)

    sh("git init -q --bare -b main repo.git && git init -q -b main repo")
    first = merge("one")
    f.note("outsiders", hosts=[host for host in f.hosts if f.region[host] != "south"])
    apply(f, f"""
source: {{repository: {f.dir}/repo.git, build: "mkdir -p out && cp server out/", output: out, on_culprit: revert, revert_after: 0s}}
run: {{command: [/usr/bin/python3, server], listen: ":{FRONT}", health: {{http: /}}, drain: 2s}}
rollout:
  waves: [100]
  bake: 10s
  traffic: judge
  canary: {{hosts: {{region: [east, west]}}, group_size: 2}}
""")
    run(f, "where", first, "--wait", "60s")
    for host in f.hosts:
        background(customers, host)
        background(stranger, host)
    time.sleep(15)  # Each host needs a past to be compared with.
    sound = merge("two")
    until(lambda: f.where(sound)[0] in ("live", "reverted"), 100, 1)
    f.fact("D38", "Revert" not in sh("git -C repo.git log --format=%s main"), f"a sound commit was reverted: {f.where(sound)}")
