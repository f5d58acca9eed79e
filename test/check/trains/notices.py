"""What Fleetwave tells others: webhooks, and the status of each commit in a forge."""
import contextlib, ctypes, http.server, json, os, random, time

from fleet import NET, background, need, now, until
from scenarios import gone, nemesis, roll_back, scenario

CLONE_NEWNET = 0x40000000


class Receiver:
    """A server that is "up", "down" or "flaky". A flaky one also takes a call and then hangs up, or answers very late."""

    def __init__(self, record):
        self.record, self.state = record, "up"

    def listen(self, address, machine=None):
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                answer = {"up": 200, "down": 503}.get(receiver.state) or random.choice([200, 200, 200, 200, 500, "hang up", "late"])
                receiver.record(self, body, accepted=answer in (200, "late"))
                time.sleep(4 * (answer == "late"))
                if answer != "hang up":
                    self.answer(200 if answer == "late" else answer)

            def answer(self, code):
                with contextlib.suppress(OSError):
                    self.send_response(code), self.send_header("Content-Length", "2"), self.end_headers(), self.wfile.write(b"{}")

            def log_message(self, *_):
                pass

        def serve():
            if machine:  # This moves only the thread.
                need(ctypes.CDLL(None).setns(os.open(f"/run/netns/{machine}", os.O_RDONLY), CLONE_NEWNET) == 0, "setns failed")
            server = http.server.ThreadingHTTPServer(address, Handler, bind_and_activate=False)
            server.handle_error = lambda *_: None  # A caller may be killed at any point.
            server.socket.bind(address), server.server_activate(), server.serve_forever()
        background(serve)


@scenario(170, canaries=2)
def webhooks_and_a_forge(f):
    """Commits, culprits and rollbacks, while leaders fail, and two receivers of webhooks and a forge are flaky or down."""
    def hook(call, body, accepted):
        rollout = body.get("rollout", {})
        f.note("hook", url=call.path, id=call.headers["webhook-id"], type=body["type"], accepted=accepted, ending=rollout.get("ending"),
               subject=rollout.get("id") or body.get("culprit", {}).get("id"))

    def status(call, body, accepted):
        f.note("forge", id=call.path.split("/statuses/")[1], state=body["state"], accepted=accepted)

    flaky, absent, forge = Receiver(hook), Receiver(hook), Receiver(status)
    flaky.listen((f"{NET}.1", 9101)), absent.listen((f"{NET}.1", 9102))
    for c in f.controllers:  # A forge without TLS must be on the controller's own machine.
        forge.listen(("127.0.0.1", 9100), c)
    f.must("secret", "set", "app", "forge", input="a-token")
    f.begin(notify=[f"http://{NET}.1:9101/flaky", f"http://{NET}.1:9102/absent"],
            source={"forge": {"kind": "github", "url": "http://127.0.0.1:9100", "project": "corvane/app", "token": {"secret": "forge"}}})
    flaky.state, absent.state, forge.state = "flaky", "down", "flaky"
    faults = background(nemesis, f, random.Random(random.random()), now() + 70, (1, 4), 0.2)
    for turn in range(2):
        f.merge(f"s{turn}a"), time.sleep(6), f.merge(f"bad{turn}", "crash"), time.sleep(2), f.merge(f"s{turn}b")
        f.fact("D39", gone(f, f"bad{turn}", 150), "a culprit is not reverted")
        f.settles("the commits around a culprit are live", 150)
        forge.state = "down"
    faults.join()
    f.rule("sound commits may fail")
    f.merge("s2"), f.settles("a commit is live")
    roll_back(f), f.merge("s3"), f.must("thaw", "app"), f.settles("the thaw's commit is live")
    f.merge("s4")
    need(until(lambda: not f.idle(), 60, 0.05), "no rollout began")
    roll_back_running = f.cli("rollback", "app")
    f.merge("s5"), f.must("thaw", "app") if roll_back_running[0] == 0 else None
    f.settles("the last commit is live")
    f.reaches("s5", "live")
    time.sleep(5)  # So that `where` has been asked about every commit again.
    calm = now()
    f.kill(leader := f.leader()), f.start(leader)
    flaky.state = absent.state = forge.state = "up"
    last = max((r for r in (e["rollout"] for e in f.events("rollout")) if "ending" in r), key=lambda r: int(r["ending"]["ended"]["fleetMs"]))

    def caught_up():
        shown = {e["id"]: e["state"] for e in f.events("forge") if e["accepted"]}
        return len({e["url"] for e in f.events("hook") if e["subject"] == last["id"] and e["accepted"]}) == 2 and \
            all(shown.get(id) == ("success" if f.stages[name] == "live" else "failure") for name, id in f.ids.items())
    if until(caught_up, 180, 1):
        f.saw(f"the receivers and the forge had caught up after {now() - calm:.0f} s")
    f.rule("receivers", urls=["/flaky", "/absent"], shown_before=calm), f.rule("forge", shown_before=calm)
