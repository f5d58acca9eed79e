"""What reaches the hosts when git, build commands, canaries and operators get in the way."""
import itertools
import random
import threading
import time

from harness.rig import need
from harness.system import background, now, sh
from trains.holding import comes_to_serve, no_host_loses_a_change
from trains.rig import Fleet, until
from trains.scenarios import build_with, gone, nemesis, only_on_canaries
from trains.suite import scenario


def fail_over(f: Fleet) -> None:
    f.kill(leader := f.leader())
    f.start(leader)
    f.leader()


@scenario(45)
def hotfix_without_a_freeze(f: Fleet) -> None:
    hotfix_then_thaw(f, freeze=False)


@scenario(45)
def hotfix_then_thaw(f: Fleet, freeze: bool = True) -> None:
    """The runbook's hotfix, with a failover before each thaw. No host ever loses the fix."""
    f.begin()
    if freeze:
        f.must("freeze", "app", "--reason", "hotfix")
        f.merge("s01")
    sh("mkdir -p hotfix/changes && cp ../prog hotfix && echo ok | tee hotfix/changes/base hotfix/changes/hotfix")
    f.must("ship", "hotfix", "-s", "app", "--despite-freeze")
    f.merge("s02")
    fail_over(f)
    code, text = until(lambda: (answer := f.cli("thaw", "app"))[0] not in (1, 5) and answer, 60)
    f.fact("D86", code == 4 and "--replace-hotfix" in text, f"`thaw` beside a hotfix exited with {code}: {text}")
    time.sleep(6)
    f.merge("hotfix")
    need(until(lambda: f.commit("hotfix"), 60), "Fleetwave has not got the fix")
    fail_over(f)
    f.must("thaw", "app", "--replace-hotfix")
    f.settles("the merged fix is live", promise="D86")
    no_host_loses_a_change(f)


@scenario(135)
def replica_lags(f: Fleet) -> None:
    """Git shows an earlier tip for 20 s, twice, and then for 45 s, with a moment of truth in between. Builders restart, empty or not, and the leader dies."""
    f.begin()
    for name in "s01", "s02":
        f.merge(name)
        f.settles(f"{name} is live")
    for behind, seconds, builder in ("s01", 20, "b1"), ("s01", 20, "b2"), ("base", 45, "b1"):
        f.fault("git is behind")
        began = now()
        f.git(f"update-ref refs/heads/main {f.ids[behind]}", "origin")
        time.sleep(3)
        faults = [background(f.wipe, builder), background(fail_over, f)]
        time.sleep(max(0, began + seconds - now()))
        f.git(f"update-ref refs/heads/main {f.ids['s02']}", "origin")
        for fault in faults:
            fault.join()
        time.sleep(4)
    f.merge("s03")
    f.settles("the next commit is live", promise="D88")
    no_host_loses_a_change(f)


@scenario(60)
def failing_lines(f: Fleet) -> None:
    """Each bad commit fails one early line of a build command whose last line would succeed."""
    lines = {"plain": "%s", "before-and": "%s && echo checked", "in-a-pipe": "%s | cat", "in-a-function": "check() {\n%s && echo checked\necho done\n}\ncheck"}
    script = "".join(line % f"sh -c 'test ! -e app/changes/{name}'" + "\n" for name, line in lines.items())
    f.begin(source={"build": script + build_with(f, "true")})
    f.rule("bad builds only on", hosts=[], promise="D89", what="a failing line of the build command")
    for name in lines:
        f.merge(name, sound=False)
        f.fact("D89", gone(f, name), f"{name} stays: {f.where(name)}")
    f.settles("the reverts are live")


@scenario(110, canaries=2)
def all_canaries_are_dead(f: Fleet) -> None:
    """A service with one wave loses its canaries, and then its leader, while a bad commit waits."""
    f.begin(rollout={"waves": [100]})
    only_on_canaries(f)
    with f.excused(*f.canaries):
        for canary in f.canaries:
            f.power_off(canary)
        f.merge("s01")
        f.merge("bad", "crash")
        time.sleep(30)
        fail_over(f)
        time.sleep(30)
        f.fact("D107", not f.ran("s01", f.counted), "a commit that no canary has run went to every host at once")
        f.start(*f.canaries)
        until(lambda: all(f.serving[canary][0] for canary in f.canaries), 60)
    gone(f, "bad")
    f.settles("the sound commit is live once the canaries are back", promise="D107")


@scenario(130, canaries=2)
def holds_race_the_train(f: Fleet) -> None:
    """An operator holds each commit at some moment on its way, while nodes fail. One whose hold was confirmed stays off the counted hosts
    until it is freed, and the next commit ships without it."""
    f.begin(source={"revert_after": "1h"}, rollout={"bake": "1s"})
    chance, end = random.Random(random.random()), now() + 70
    faults = background(nemesis, f, random.Random(chance.random()), end, (3, 8))
    held: list[str] = []
    while now() < end:
        name = f.merge(f"s{len(f.ids):02}")
        time.sleep(chance.uniform(0.5, 5))
        order = "hold", f.ids[name], "--reason", "wait", "--key", f"hold-{name}"
        while (code := f.cli(*order)[0]) == 5:
            time.sleep(0.5)
        held += [name] * (code == 0)
    faults.join()
    f.merge("last")
    f.saw(f"{len(held)} of {len(f.ids) - 2} holds came in time")
    comes_to_serve(f, " ".join(set(f.ids) - set(held)), "D105", "all but the held commits ship")
    for name in held:
        f.fact("D105", not f.ran(name, f.counted), f"the hold of {name} was confirmed, and {f.ran(name, f.counted)} started it")
    for name in chance.sample(held, len(held)):
        f.must("free", f.ids[name], "--reason", "go")
    f.settles("the freed commits ship", 150, promise="D106")
    no_host_loses_a_change(f)


@scenario(40)
def patterns_of_paths(f: Fleet) -> None:
    """Each commit touches one file outside the program, which source.paths does or does not mean."""
    f.begin(source={"paths": ["app", "**.py", "{lib,etc}/*.conf", "docs", "!docs/images", "docs/images/logo.svg"]})
    meant = {"tool.py": True, "a/b/ü ber.py": True, "etc/x.conf": True, "docs/page": True, "docs/images/logo.svg": True,
             "docs/images/photo": False, "tool.pyc": False, "var/x.conf": False, "application": False}
    for i, (path, is_meant) in enumerate(meant.items()):
        f.pull()
        f.write(path, "text")
        f.push(name := f.record(f"_{i}"))
        need(until(lambda name=name: f.where(name)[0], 60), "a commit was not seen")
        f.fact("D90", (f.where(name)[0] != "ignored") == is_meant, f"a commit to {path} is {f.where(name)}")
    sh("sed 's|^  paths:.*|  paths: [\"^app/.*$\"]|' app.yaml >wrong.yaml")
    code, text = f.cli("apply", "wrong.yaml")
    f.fact("D90", code and "^app" in text, f"`apply` of a regular expression in paths exited with {code}: {text}")


def build_every_branch(f: Fleet, broken: threading.Event) -> None:
    """Does what a team's CI does: a job for each commit of main, and for each push to another branch. No two builds have the same bytes,
    and while it is broken, none of them starts."""
    done = {("refs/heads/main", f.ids["base"])}
    for job in itertools.count():
        time.sleep(0.3)
        pushes = [("refs/heads/main", id) for id in f.git("rev-list --reverse --first-parent main", "origin").split()]
        pushes += [tuple(line.split()) for line in f.git("for-each-ref --format='%(refname) %(objectname)' refs/heads", "origin").splitlines()]
        if push := next((push for push in pushes if push not in done), None):
            if f.publish(push[1], stamp=str(job), package="broken" * broken.is_set())[0] not in (1, 5):
                done.add(push)


@scenario(150, canaries=2)
def holds_with_ci(f: Fleet) -> None:
    """CI builds the trees that Fleetwave pushes, while nodes fail. Two bad commits are shipped around and reverted. A sound one that is built
    while CI has a broken package is not."""
    f.begin(source={"build": None})
    only_on_canaries(f)
    background(build_every_branch, f, broken := threading.Event())
    faults = background(nemesis, f, random.Random(random.random()), now() + 40, (4, 10))
    for name, does in ("bad1", "crash"), ("s01", "ok"), ("bad2", "nobuild"), ("s02", "ok"):
        f.merge(name, does)
        time.sleep(2)
    for name in "bad1", "bad2":
        f.fact("D39", gone(f, name, 150), f"{name} stays: {f.where(name)}")
    faults.join()
    f.settles("the rest is live", promise="D45")

    f.trouble("CI has a broken package")
    f.rule("sound commits may fail")
    with f.excused(*f.canaries):
        broken.set()
        f.merge("s03")
        time.sleep(30)
        broken.clear()
        f.settles("the commit ships once CI is mended", 150, promise="D38")


@scenario(150)
def commits_on_a_late_fault(f: Fleet) -> None:
    """A build succeeds, and dies 12 s after each start until hosts give it up. The next commit has that fault too, and the one after mends it."""
    f.begin(rollout={"bake": "1s"})
    f.rule("sound commits may fail")
    with f.excused():
        f.merge("bad", "after 12")
        f.reaches("bad", "live")
        need(until(lambda: f.all_serve("base"), 120), f"hosts did not give the build up: {f.serving}")
        if not f.control:
            fail_over(f)
        f.merge("s01")
        until(lambda: f.ran("s01"), 60)
        until(f.idle, 90)
        f.fact("D102", len(f.ran("s01")) < len(f.hosts), f"a commit with the fault that hosts had given up on reached them all: {f.where('s01')}")
        f.fix("fix", "bad")
        f.settles("the fix is live", 120, promise="D102")


def edit_with_wrong_incremental_builds(f: Fleet, **source: object) -> None:
    """A build that finds an earlier one's file is quick and wrong. Nodes fail meanwhile, and hosts must end on a clean build."""
    build = f"mkdir -p out; cp -r app/. {f.dir}/../prog out; if [ -e object ]; then echo ok >out/changes/stale; else sleep 4; touch object; fi"
    f.write("app/source.c", "0")
    f.begin(source={"build": build, **source})
    faults = background(nemesis, f, random.Random(random.random()), now() + 25, (3, 6))
    for i in range(1, 9):
        f.write("app/source.c", str(i))
        f.push(f.record(f"_edit{i}"))
        time.sleep(5)
    faults.join()
    f.settles("the clean build is live", promise="D119")
    need(f.ran("stale"), "no build was incremental")


@scenario(90)
def audit_replaces_a_wrong_build(f: Fleet) -> None:
    edit_with_wrong_incremental_builds(f, incremental=True)


@scenario(90, canaries=2)
def only_clean_builds_ship(f: Fleet) -> None:
    edit_with_wrong_incremental_builds(f, incremental="confirmed")
    f.fact("D119", not f.ran("stale", f.counted), f"{f.ran('stale', f.counted)} started an incremental build that differs from a clean one")
