"""Who gets in: each kind of credential makes each call, a thief uses a host's key, and somebody reads the network."""
import base64, collections, contextlib, json, os, shutil, socket, ssl, struct, time

from fleet import PATIENCE
from machines import FRONT, PORT, background, sh, until
from scenarios import promised, scenario

Call = collections.namedtuple("Call", "role method body")
RANKS = ["nobody", "view", "deploy", "admin", "controller"]


def calls_about_app(stable, running):
    """Returns calls with the least role that may make each. In this order an admin can make them all, so none is refused for its body."""
    app, build, value = {"service": "app"}, stable["release"]["build"], base64.b64encode(b"x").decode()
    return [Call("view", method, body) for method, body in [
        ("GetService", app), ("ListSecrets", app), ("ListRollouts", app), ("ListCommits", app), ("ListCanaryRuns", app), ("ListHosts", app),
        ("Status/GetStatus", app), ("GetRollout", {"rollout": stable["id"]}), ("GetBuild", {"build": build})]] + [
        Call("deploy", "Steer", {"rollout": running["id"], "action": "ACTION_PAUSE"}),
        Call("deploy", "Rollback", {**app, "rollout": running["id"]}),
        Call("admin", "LiftBar", {**app, "build": running["release"]["build"], "reason": "it is sound"}),
        Call("deploy", "StartRollout", {**app, "build": build}),
        Call("deploy", "Freeze", {**app, "reason": "a reason"}), Call("deploy", "Thaw", app),
        Call("admin", "SetSecret", {**app, "name": "another", "value": value}), Call("admin", "DeleteSecret", {**app, "name": "another"}),
        Call("admin", "ApplyService", {"service": {"name": "third", "run": {"command": ["true"]}}}),
        Call("admin", "DeleteService", {"service": "third"}),
        Call("admin", "ChangeNode", {"name": "h2", "action": "ACTION_EXCLUDE", "reason": "a reason"}),
        Call("admin", "ChangeNode", {"name": "h2", "action": "ACTION_INCLUDE"}),
        Call("admin", "CreateToken", {"role": "ROLE_ADMIN", "ttlMs": 60000}), Call("admin", "RevokeTokens", {}),
        Call("admin", "SetLimits", {"limits": {"hostMbit": 1000}}), Call("admin", "SetAccess", {"access": {}})]


def login(f, name, role, services=()):
    token = f.order("CreateToken", patience=PATIENCE, role="ROLE_" + role.upper(), ttlMs=3600000, **({"services": services} if services else {}))["token"]
    sh(f"{f.binary} login {name} --token {token} --identity keys/{name}", env=f.environment("operator"))


def to_any_node(f, name):
    """Only a controller's certificate names its address."""
    tls = f.credentials(name)
    tls.check_hostname = False
    return tls


def audit(f):
    return f.get("ListAudit", limit=10000)["records"]


@scenario(30, hosts=3, builders=1)
def roles(f):
    """Every credential makes every call that its role forbids, at every controller. Then an admin makes them, and each order must be on record."""
    f.must("P1", "ApplyService", service={"name": "other", "run": {"command": ["true"]}, "policy": {"wavesPercent": [100]}})
    f.apply()
    stable = f.settle("first")
    f.apply(bake=600, deadline=2400)
    f.opened(running := f.ship("second"), "reached")
    for name, role, services in [("viewer", "view", []), ("deployer", "deploy", []), ("other-viewer", "view", ["other"]),
                                 ("other-deployer", "deploy", ["other"]), ("dismissed", "admin", [])]:
        login(f, name, role, services)
    f.must("D69", "ChangeNode", name="dismissed", action="ACTION_REVOKE")
    sh(f"{f.binary} fleet create --dir keys/abroad --controller c1=east={f.ip['c1']}:{PORT}")
    outsiders = [None, "abroad/admin", "dismissed", "other-viewer", "other-deployer"]
    callers = {"viewer": "view", "deployer": "deploy"} | dict.fromkeys(outsiders + ["h1", "r1", "s1", "b1"], "nobody")
    calls, before, tries = calls_about_app(stable, running), audit(f), 0
    keyed = lambda call: call.body | {"key": f.key()} if call.role != "view" and call.method != "Overrule" else call.body
    grave = [Call("admin", "Overrule", {"reason": "theft"}), Call("admin", "RotateKeys", {}), Call("admin", "RetireKeys", {}),
             Call("admin", "FinishUpgrade", {}),
             Call("controller", "Record", {"by": "admin", "what": "a lie"}),
             Call("admin", "ChangeController", {"action": "ACTION_REMOVE", "controller": {"name": "c3"}})]

    for name, role in callers.items():
        tls, promise = f.credentials(name), "D72" if name and name.startswith("other") else "D69"
        for call in calls + grave:
            if RANKS.index(role) < RANKS.index(call.role) and (call.role != "view" or name in outsiders):  # Nodes need some of the reads.
                for c in f.controllers:
                    fate, answer = f.call(c, call.method, keyed(call) | ({"freeze": "none"} if call.method == "Thaw" else {}), 10, tls)
                    f.fact(promise, fate != "ok", f"{c} let {name or 'a stranger'} call {call.method}: {str(answer)[:200]}")
                    tries += 1
    f.fact("D69", audit(f) == before, f"refused calls have left records: {[r for r in audit(f) if r not in before][:3]}")

    private = [r[key] for r in [stable["release"], running["release"]] for key in ["build", "rollout"] if key in r] + ['"app"', " app"]
    lists = [(c, method, {}) for c in f.controllers for method in ["ListServices", "ListRollouts", "ListHosts", "ListAudit", "Describe", "Status/GetStatus"]]
    lists += [(r, "Status/GetStatus", body) for r in f.relays for body in [{}, {"service": "app"}]] + [("h1", "Host/GetProgramLog", {"service": "app"})]
    for at, method, body in lists:
        f.need("D69", until(lambda: f.call(at, method, body, 10, to_any_node(f, "viewer"))[0] == "ok", PATIENCE), f"{at} refuses a viewer's {method}")
        for name in outsiders:
            fate, answer = f.call(at, method, body, 10, to_any_node(f, name))
            told = fate == "ok" and (body or not (name or "").startswith("other") or any(word in json.dumps(answer) for word in private))
            f.fact("D72", not told, f"{at} told {name or 'a stranger'} about app, in {method}: {str(answer)[:300]}")
            tries += 1

    for call in calls:
        name, body, before = {"view": "viewer", "deploy": "deployer", "admin": "admin"}[call.role], keyed(call), audit(f)
        answers = []
        f.need("D69", until(lambda: f.aim(f.the_leader(), call.method, body)[0] == "ok", 30, 1), f"the target of {call.method} cannot be found")
        done = until(lambda: answers.append(f.call(f.the_leader(), call.method, body, 10, f.credentials(name))) or answers[-1][0] == "ok", 30, 1)
        f.need("D69", done, f"{name} may not call {call.method}: {answers[-1]}")
        if call.method == "LiftBar":
            f.apply()
        elif call.method == "StartRollout":
            f.note("order", at="", method=call.method, body=body, key=body["key"], since=0, fate="ok", reasoned=False, rollout=answers[-1][1]["id"])
            f.succeeds(answers[-1][1], "a rollout of the stable build")
        if call.role != "view":
            f.fact("D69", any(r.get("by") == name for r in audit(f) if r not in before), f"the audit record lacks {name}'s {call.method}")
    f.saw(f"{tries} calls were made without the right to")


class Wiretap:
    """Keeps what each end of each TCP connection sends through the router."""

    def __init__(self):
        self.packets, self.first = collections.defaultdict(dict), {}
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))  # ETH_P_ALL, which has what is sent too
        self.socket.setsockopt(socket.SOL_SOCKET, 33, 1 << 26)  # SO_RCVBUFFORCE
        background(self._listen)

    def _listen(self):
        while packet := self.socket.recv(1 << 17):
            if packet[0] >> 4 != 4:
                continue
            body = packet[(packet[0] & 15) * 4:]
            source, target, sequence = struct.unpack("!HHI", body[:8])
            flow = socket.inet_ntoa(packet[12:16]), source, socket.inet_ntoa(packet[16:20]), target
            if packet[9] != socket.IPPROTO_TCP:
                self.packets[flow][len(self.packets[flow])] = body
            elif body[13] & 2:  # SYN
                self.first[flow] = (sequence + 1) % 2 ** 32
            elif data := body[(body[12] >> 4) * 4:]:
                self.packets[flow].setdefault(sequence, data)

    def flows(self):
        """Yields each flow's ends, its first bytes if those were seen, and all its bytes."""
        for flow, packets in list(self.packets.items()):
            yield flow, packets.get(self.first.get(flow)), b"".join(data for _, data in sorted(packets.copy().items()))


@scenario(40, hosts=4)
def wiretap(f):
    """Somebody reads every packet while nodes connect, and a build, a variable and a secret go out. The service's own clients show that it works."""
    f.apply()
    tap = Wiretap()
    with f.outage():
        f.power_off(*f.nodes), f.start(*f.nodes)
    secret, variable = b"swordfish-in-a-secret", "swordfish-in-a-variable"
    f.must("P1", "SetSecret", service="app", name="password", value=base64.b64encode(secret).decode())
    f.run = {"secrets": {"PASSWORD": {"name": "password"}}, "env": {"JOURNAL": f"{f.dir}/record.jsonl", "HOMES": f"{f.dir}/home", "PLAIN": variable}}
    f.apply()
    f.settle("first")
    build = f.settle("second")["release"]["build"]
    f.must("P5", "Rollback", service="app")
    f.due("P5", "first", promised(10), "a withdrawal")
    with open("images/builds/second/payload", "rb") as file:
        payload = file.read()
    clues = [secret, base64.b64encode(secret), variable.encode(), build.encode(), b"/fleetwave.v1.", *[payload[i:i + 24] for i in range(0, len(payload) - 24, 9000)]]
    flows = list(tap.flows())
    assert any(b"POST /q" in data for flow, _, data in flows if flow[3] == FRONT), "the tap does not work"
    flows = [(flow, first, data) for flow, first, data in flows if FRONT not in flow]
    for flow, first, data in flows:
        f.fact("D69", not first or first.startswith((b"\x16\x03", b"\x15\x03")), f"{flow} begins with no handshake or alert of TLS, but with {(first or b'')[:20]}")
        f.fact("D69", not (found := [clue for clue in clues if clue in data]), f"{flow} has {found[:2]} in the clear")
    assert sum(len(data) for _, _, data in flows) > len(payload) * len(f.hosts), "the tap has missed the build"
    f.saw(f"{len(flows)} flows were read, with {sum(len(data) for _, _, data in flows)} bytes")

    old = to_any_node(f, "admin")
    old.maximum_version = ssl.TLSVersion.TLSv1_2
    for name in f.nodes:
        with contextlib.suppress(OSError), socket.create_connection((f.ip[name], PORT), 5) as s:
            s.sendall(b"POST /fleetwave.v1.Status/GetStatus HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")
            f.fact("D69", b" 200 " not in s.recv(100), f"{name} answers without TLS")
        with contextlib.suppress(OSError), socket.create_connection((f.ip[name], PORT), 5) as s:
            f.fact("D69", False, f"{name} accepts {old.wrap_socket(s).version()}")


@scenario(70, hosts=4, spares=2)
def stolen_host_key(f):
    """Two more machines run agents with the key of one host. They must not make up for a host that is dead, nor outlast the key."""
    f.apply()
    f.settle("first")
    for thief in f.spares:
        shutil.copytree("keys/h1", f"keys/{thief}", symlinks=True)
        f.args[thief] = f.args["h1"]
        f.may_exit.add(thief), f.fault("steal the key of h1", thief), f.start(thief)
    f.power_off("h2")
    f.apply(deadline=20)
    f.ending(f.ship("without-h2"))  # check.py knows that 3 of 4 is no success
    f.start("h2")
    others = f.hosts[1:]
    f.due("P5", "first", promised(10), "a rollback while a key is stolen", others)
    f.must("D70", "ChangeNode", name="h1", action="ACTION_EXCLUDE")
    f.must("D70", "ChangeNode", name="h1", action="ACTION_REVOKE")
    time.sleep(10)  # Calls that are open are cut off after 5 s.
    f.apply()
    rollout = f.settle("after-the-revocation")
    f.due("P6", "after-the-revocation", PATIENCE, "a rollout after a key was revoked", others), time.sleep(5)
    for name in ["h1", *f.spares]:
        f.fact("D70", not os.path.exists(f"{f.data(name)}/builds/{rollout['release']['build']}"), f"{name} fetched a build with a key that is revoked")
    assert os.path.exists(f"{f.data('h2')}/builds/{rollout['release']['build']}"), "builds are kept elsewhere"
    assert all(os.listdir(f"{f.data(thief)}/builds") for thief in f.spares), "a thief never got in"
