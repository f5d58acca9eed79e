#!/usr/bin/python3
"""A service of one host loses its healthy program in a rollback, if that holds a lock and the build that it returns to no longer starts.

Two histories are the same up to the moment at which the host must decide: v2 is healthy, rolled back and holds a lock, and v1 exits beside it.
In one, v1 needs the lock, and P5 needs v2 stopped. In the other (this one), v2 has migrated the database, and P3 needs v2 kept.
Once v2 has been stopped, P4 and P5 forbid starting it again. LOCK=1 plays the first history, CONTROL=1 the second without a lock,
and HOSTS=2 plays any of them with two hosts.

Usage: SCRIPT PATH-OF-FLEETWAVE, as root. Exit code 1: the bug showed. 0: it did not. 2: the script itself failed.
"""
# ---- The harness: a small fleet of real processes, in namespaces and cgroups of its own. It needs root. ----
import glob, http.client, json, os, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback

CONTROL = bool(os.environ.get("CONTROL"))  # CONTROL=1 leaves out the trigger


class Broken(Exception):
    pass


def say(*words):
    print("%6.1f" % (time.monotonic() - BEGAN), *words, flush=True)


def within(seconds, condition):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return result


def need(result, what):
    if not result:
        raise Broken(what)
    return result


def sh(line):
    need(subprocess.run(line, shell=True).returncode == 0, line)


def read(path):
    try:
        with open(path, errors="replace") as f:
            return f.read()
    except OSError:
        return ""


def write(path, text):
    with open(path, "w") as f:
        f.write(text)


def fw(*args, timeout=90, check=True, stdin=None):
    try:
        r = subprocess.run([BIN, *args], input=stdin, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as e:
        r = subprocess.CompletedProcess(args, 124, (e.stdout or b"").decode())
    need(not check or r.returncode == 0, "fleetwave %s exited with %d: %s" % (" ".join(args), r.returncode, r.stdout))
    return r


class Node:
    """A process that is started again when it exits, as systemd would do."""

    def __init__(self, role, name, ip, region, token="", flags=(), cgroup=None):
        self.name, self.ip, self.token, self.cgroup, self.wanted = name, ip, token, cgroup, False
        self.data, self.identity, self.log = f"{T}/data/{name}", f"{T}/id/{name}", f"{T}/{name}.log"
        self.args = [BIN, role, "--identity", self.identity, "--data", self.data, "--listen", ip + ":7400", *flags]
        if role != "controller":
            self.args += ["--name", name, "--region", region, "--advertise", ip + ":7400"]
        if role == "agent":
            self.args += ["--rack", "r1", "--bind", ip]

    def start(self):
        def spawn():
            enter = ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', self.cgroup] if self.cgroup else []
            with open(self.log, "a") as log:
                self.process = subprocess.Popen(enter + self.args, stdout=log, stderr=log, start_new_session=True,
                                                env=dict(os.environ, FLEETWAVE_TOKEN=self.token))

        def keep():
            while self.process.wait() is not None and self.wanted:
                time.sleep(2)
                if not self.wanted:
                    return
                spawn()

        self.wanted = True
        spawn()
        self.keeper = threading.Thread(target=keep, daemon=True)
        self.keeper.start()
        return self

    def stop(self):
        self.wanted = False
        self.process.terminate()
        self.keeper.join()

    def reboot(self):
        self.stop()
        fw("drain", "--data", self.data)
        self.start()

    def supervisor(self, service):
        want = "fleetwave\0supervisor\0serve\0%s/services/%s\0" % (self.data, service)
        return next((int(p.split("/")[2]) for p in glob.glob("/proc/[0-9]*/cmdline") if read(p) == want), 0)

    def get(self, path="/", port=8080, timeout=2):
        """Returns the status and the body, as "200 v1", or the error."""
        c = http.client.HTTPConnection(self.ip, port, timeout=timeout)
        try:
            c.request("GET", path)
            r = c.getresponse()
            return "%d %s" % (r.status, r.read().decode().strip())
        except (OSError, http.client.HTTPException) as e:
            return "error: " + type(e).__name__
        finally:
            c.close()


def start_fleet(count, prepare=lambda host: None, flags=()):
    """Starts a controller, a relay, two stores and some hosts. It returns the hosts."""
    fw("fleet", "create", "--dir", T + "/id", "--controller", "controller=east=127.0.1.1:7400")
    os.environ["FLEETWAVE_IDENTITY"] = T + "/id/admin"
    SERVERS.append(Node("controller", "controller", "127.0.1.1", "east").start())
    need(within(30, lambda: fw("hosts", check=False).returncode == 0), "the controller did not start")
    token = {role: json.loads(fw("token", "create", "--role", role, "--json").stdout)["token"] for role in ("relay", "store", "host")}
    SERVERS.append(Node("relay", "relay", "127.0.1.2", "east", token["relay"]).start())
    SERVERS.append(Node("store", "store-east", "127.0.1.3", "east", token["store"]).start())
    SERVERS.append(Node("store", "store-west", "127.0.1.4", "west", token["store"]).start())
    need(within(30, lambda: os.path.exists(SERVERS[1].identity + "/members.pem") or len(glob.glob(SERVERS[1].identity + "/*")) > 2), "no relay")
    hosts = [Node("agent", f"h{i}", f"127.0.2.{i}", "east", token["host"], flags) for i in range(1, count + 1)]
    for host in hosts:
        os.makedirs(host.data)
        prepare(host)
        host.start()
    need(within(40, lambda: all("msg=connected" in read(h.log) for h in hosts)), "the hosts did not connect")
    time.sleep(1)
    return hosts


def apply(text):
    write(T + "/service.yaml", text)
    return fw("apply", T + "/service.yaml")


def build(version, program):
    """Makes a build whose file "server" is a Python program, in which VERSION is set."""
    folder = tempfile.mkdtemp(dir=T)
    write(folder + "/server", "#!/usr/bin/python3\nVERSION = %r\n%s" % (version, program))
    os.chmod(folder + "/server", 0o755)
    os.chmod(folder, 0o755)
    return folder


SERVER = """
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
SERVERS = []


def run(test):
    """The test returns a sentence if the bug showed."""
    global BIN, T, BEGAN, CGROUPS
    BIN, BEGAN = os.path.realpath(sys.argv[1]), time.monotonic()
    if "REPRO_DIR" in os.environ:
        T, CGROUPS = os.environ["REPRO_DIR"], json.loads(os.environ["REPRO_CGROUPS"])
        os.environ.update(HOME=T, XDG_CONFIG_HOME=T + "/config", COLUMNS="200", GOMAXPROCS="2")
        try:
            sh("ip link set lo up && mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs /dev/shm")
            bug = test()
            say("BUG: " + bug if bug else "OK: the bug did not show.")
            code = 1 if bug else 0
        except Exception:
            traceback.print_exc()
            code = 2
        sys.stdout.flush()
        os._exit(code)

    T, CGROUPS, code = tempfile.mkdtemp(prefix="repro-"), {}, 2
    os.chmod(T, 0o755)
    try:
        for fields in map(str.split, read("/proc/mounts").splitlines()):
            kind = "v2" if fields[2] == "cgroup2" else next((k for k in ("pids", "cpu") if fields[2] == "cgroup" and k in fields[3].split(",")), "")
            if kind and kind not in CGROUPS:
                own = re.search(r"^\d+:%s:(.*)$" % ("" if kind == "v2" else kind + r"(?:,\w+)*"), read("/proc/self/cgroup"), re.M)[1]
                CGROUPS[kind] = os.path.join(fields[1] + own, os.path.basename(T))
                os.mkdir(CGROUPS[kind])
        enter = "".join("echo $$ >%s/cgroup.procs; " % c for c in CGROUPS.values()) + 'exec "$@"'
        # The shell is process 1 of the namespace. It reaps orphans, and all ends with it.
        code = subprocess.run(["sh", "-c", enter, "sh", "unshare", "-nmpf", "--kill-child", "--mount-proc", "sh", "-c", '"$@"; exit $?', "sh",
                               sys.executable, os.path.realpath(sys.argv[0]), BIN], timeout=175,
                              env=dict(os.environ, REPRO_DIR=T, REPRO_CGROUPS=json.dumps(CGROUPS))).returncode
    except (OSError, subprocess.TimeoutExpired):
        traceback.print_exc()
    finally:
        for cgroup in CGROUPS.values():
            within(3, lambda: subprocess.run(["find", cgroup, "-depth", "-type", "d", "-delete"], stderr=subprocess.DEVNULL).returncode == 0)
        if os.environ.get("KEEP"):
            print("The logs are in", T)
        else:
            shutil.rmtree(T, ignore_errors=True)
    sys.exit(code if code in (0, 1) else 2)


# ---- The test. ----
PROGRAM = """
import os, sys
if VERSION == "v1" and os.path.exists(%r + "/migrated"):
    sys.exit("unknown schema")
if %r:
    import socket
    lock = socket.socket(socket.AF_UNIX)
    if VERSION == "v2" or os.path.exists(%r + "/locked"):
        lock.bind("\\0lock" + os.environ["HOME"][-60:])
"""


def test():
    hosts, lock = start_fleet(int(os.environ.get("HOSTS", 1))), bool(os.environ.get("LOCK"))
    program = PROGRAM % (T, not CONTROL, T) + SERVER
    apply('name: web\nrun: {command: ./server, listen: ":8080", health: {http: /}}\nrollout: {waves: [100], bake: 1s, rollback_deadline: 60s}\n')
    for version in "v1", "v2":
        fw("ship", build(version, program), "-s", "web")
    write(T + ("/locked" if lock else "/migrated"), "")
    fw("rollback", "web", "--reason", "it is bad", timeout=10, check=False)
    answers = lambda: [h.get() for h in hosts]
    within(65, lambda: "200 v2" not in answers())
    within(10, lambda: any(a.startswith("200") for a in answers()))
    say(answers(), "\n" + fw("status", "web", check=False).stdout)
    return not any(a.startswith("200") for a in answers()) and "no host serves anything."


run(test)
