"""What a fleet learns from, and tells to, its monitoring: comparisons and metrics. And a host that cannot keep its build alive."""
import http.server, json, re, signal, time, urllib.parse, urllib.request

from fleet import PATIENCE
from machines import background, now, read, until
from scenarios import BUILD, promised, scenario, told

METRICS = 7499


def prometheus(f, value_of):
    """Answers each query with value_of(query), or with an error if that is None. Returns its address."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            form = urllib.parse.urlsplit(self.path).query or self.rfile.read(int(self.headers["Content-Length"])).decode()
            value = value_of(urllib.parse.parse_qs(form)["query"][0])
            self.send_response(503 if value is None else 200), self.end_headers()
            if value is not None:
                self.wfile.write(json.dumps({"status": "success", "data": {
                    "resultType": "vector", "result": [{"metric": {}, "value": [time.time(), str(value)]}]}}).encode())
        do_POST, log_message = do_GET, lambda *_: None

    server = http.server.ThreadingHTTPServer((f.ip["operator"], 0), Handler)
    server.handle_error = lambda *_: None  # A leader may die in the middle of a query.
    background(server.serve_forever)
    return f"http://{f.ip['operator']}:{server.server_port}"


@scenario(120, hosts=4)
def comparisons(f):
    """A build that does worse is barred, through a failover too. Missing data, one bad result, or a value that is high for both, bars nothing."""
    f.apply()
    stable, values = f.settle("first"), {}
    # A query for a sample's age gets zero.
    address = prometheus(f, lambda text: 0 if "timestamp" in text else values["old" if stable["release"]["build"] in text else "new"]())
    query = {"name": "errors", "prometheus": address, "query": 'max(errors{build="$build",host=~"$hosts"})', "maxRatio": 1.5, "intervalMs": 1000}

    def ship(version, new=lambda: 1, old=lambda: 1, comparison=query, deadline=150):
        values.update(new=new, old=old)
        f.apply(waves=(50, 100), bake=4, deadline=deadline, comparisons=[comparison])
        return f.ship(version)

    def ends(rollout, cause, what):
        f.need("D51", (ending := f.ending(rollout)).get("cause") == cause, f"{what} ended with {told(ending)}")
        f.due("P5", "first", promised(10), what)

    for version in ["worse", "worse-through-a-failover", "worse-by-a-command"]:
        f.note("unsound", v=version)
    ends(ship("worse", new=lambda: 2), "CAUSE_VERDICT", "a build that does worse")
    f.opened(rollout := ship("worse-through-a-failover", new=lambda: None), "reached")
    time.sleep(6)  # The bake is over, and the new leader must still compare.
    f.kill(leader := f.the_leader())
    values["new"] = lambda: 2
    ends(rollout, "CAUSE_VERDICT", "a build that does worse after a failover")
    f.start(leader), f.rejoined(leader)
    passes_only_stable = ["grep", "-F", f'"new":{{"build":"{stable["release"]["build"]}"']
    command = {"name": "command", "command": passes_only_stable, "intervalMs": 1000, "looksBackMs": 0}
    ends(ship("worse-by-a-command", comparison=command), "CAUSE_VERDICT", "a build that a command rejects")
    ends(ship("without-data", new=lambda: None, deadline=20), "CAUSE_DEADLINE", "a build of which there is no data")
    ends(ship("not-a-number", new=lambda: "NaN", deadline=20), "CAUSE_DEADLINE", "a build whose value is not a number")

    blip = [2]
    for version, how in [("one-bad-result", {"new": lambda: blip.pop() if blip else 1}), ("both-are-high", {"new": lambda: 9, "old": lambda: 9})]:
        ending = f.ending(rollout := ship(version, **how))
        f.need("D51", ending.get("outcome") == "OUTCOME_SUCCEEDED", f"the sound {version} ended with {told(ending)}")
        stable = rollout
    assert not blip, "no comparison was made"


@scenario(110, hosts=4)
def limits(f):
    """An outage that breaks a limit on the old hosts too bars nothing, even if their query hangs. A build that breaks it alone is barred."""
    values = {"old": lambda: 1}
    old = lambda build: "stable" not in values or build == values["stable"]
    address = prometheus(f, lambda build: values["old" if old(build) else "new"]())
    f.apply(waves=(50, 100), bake=4, comparisons=[{"name": "errors", "prometheus": address, "query": "$build", "max": 1.5, "intervalMs": 1000}])
    values["stable"] = f.settle("first")["release"]["build"]
    f.note("unsound", v="worse")
    for version, of_old, cause in [("in-an-outage", lambda: 9, "CAUSE_STALLED"), ("in-a-hang", lambda: time.sleep(35), "CAUSE_STALLED"),
                                   ("worse", lambda: 1, "CAUSE_VERDICT")]:
        values.update(new=lambda: 9, old=of_old)
        began = now()
        ending = f.ending(f.ship(version))
        f.need("D51", ending.get("cause") == cause, f"the build {version} ended with {told(ending)}")
        f.saw(f"the build {version} was rolled back after {now() - began:.0f} s")
        f.due("P5", "first", promised(10), f"the rollback of {version}")


@scenario(130, hosts=3)
def no_flipping(f):
    """On one host the stable build dies some seconds after each start, while the one before it lives. The host must go back, say so, and stay."""
    f.apply()
    f.settle("older")
    build = f.settle("stable")["release"]["build"]
    f.due("P6", "stable", PATIENCE, "a success")
    born, served, trouble, end = {}, ["stable"], None, now() + 110  # The host tries the stable build again after a minute.
    with f.excused("h1"):
        while now() < end:
            for pid in f.processes("h1", "program"):
                if f"FLEETWAVE_BUILD={build}" in read(f"/proc/{pid}/environ") and now() - born.setdefault(pid, now()) > 3:
                    f.fault("kill program", "h1"), f.send([pid], signal.SIGKILL), f.note("exit", host="h1", pid=pid, killed=True)
            if (version := f.serving["h1"][0]) not in (None, served[-1]):
                served.append(version)
            trouble = trouble or served[-1] == "older" and f.report_of("h1").get("trouble")
            time.sleep(0.1)
    f.saw(f"the stable build was started {len(born)} times, and h1 reported {trouble}")
    f.fact("D13", served == ["stable", "older"], f"a host that cannot keep its build alive served {served}")
    f.fact("D13", trouble, "a host that cannot keep its build alive reports no trouble")


@scenario(50, hosts=2, builders=1, previous=True)
def names_of_metrics(f):
    """Each kind of node has every metric and label that it had in the previous version, after the same work."""
    def work_and_scrape(tag):
        with f.outage():
            f.kill(*f.nodes, how=signal.SIGTERM), f.start(*f.nodes)
        for version, mode, stage in [(f"bad-{tag}", "crash", "failed"), (f"good-{tag}", "ok", "live")]:
            commit = f.commit(version, mode)
            f.push()
            f.need("P9", until(lambda: f.where(commit)[0] == stage, 150), f"the commit {version} should be {stage}, and is {f.where(commit)}")
        time.sleep(3)
        return {(name[0], metric, label) for name in f.nodes
                for metric, labels in re.findall(r"^(\w+)(\{.*\})? ", scrape(name), re.M) for label in ["", *re.findall(r'(\w+)="(?:[^"\\]|\\.)*"', labels)]}

    def scrape(name):
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{f.ip[name]}:{METRICS}/metrics", timeout=30).read().decode()

    for name in f.nodes:
        f.args[name] += ["--metrics-listen", f"{f.ip[name]}:{METRICS}"]
    f.commit("first"), f.push()
    f.apply(build=BUILD)
    f.need("P9", until(lambda: f.where(f.git("rev-parse HEAD"))[0] == "live", 150), f"the first commit is not live: {f.waiting_for()}")
    f.load()
    before = work_and_scrape("before")
    f.binary = f"{f.tools}/fleetwave"
    lost = before - work_and_scrape("after")
    assert {kind for kind, _, _ in before} == set("csrbh"), "a kind of node has no metrics"
    f.saw(f"the previous version had {len(before)} names of metrics and labels")
    f.fact("D74", not lost, f"these metrics and labels are lost: {sorted(lost)}")
