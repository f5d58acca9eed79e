"""A fleet of the previous version is upgraded while commits are on their way. With --control, it has the new version from the start."""
import os, time

from blame import on_trial
from fleet import need, until
from releases import WEST, begin_with_gate, thaw_after
from scenarios import gone, only_on_canaries, scenario, stream


def upgrade(f):
    """Installs the new version on all controllers together, and then on one machine after another."""
    f.binary = os.path.dirname(f.binary) + "/fleetwave"
    for names in [f.controllers] + [[name] for name in f.stores + f.relays + f.builders + f.hosts]:
        f.fault("upgrade", *names)
        for name in names:
            f.procs[name].terminate(), f.procs[name].wait()
        f.start(*names)
        for name in set(names) & set(f.controllers):
            need(until(lambda: (d := f.ask("Describe", at=name)).get("leader") and not d.get("waitingBecause"), 90), f"{name} does not come back")
        time.sleep(0.3)


@scenario(110, canaries=2, previous=True)
def new_version_in_a_trial(f):
    """One culprit has been reverted. Another is on trial, between sound commits, when the upgrade begins."""
    f.begin(rollout={"bake": "6s"})
    only_on_canaries(f)
    f.merge("bad1", "nobuild")
    need(gone(f, "bad1"), "the previous version reverted nothing")
    f.pull()
    f.push(f.change("s01"), f.change("bad2", "after 2"), f.change("s02"))
    need(until(lambda: on_trial(f, "bad2"), 120, 0.1), "no trial")
    upgrade(f)
    f.merge("s03")
    f.fact("D74", gone(f, "bad2", 150), f"a culprit that was on trial during the upgrade is not reverted: {f.where('bad2')}")
    f.settles("the rest is live", promise="D74")


@scenario(110, previous=True)
def new_version_at_a_gate(f):
    """A secret has been rejected, a setting is held, and two releases wait for an approval."""
    f.must("secret", "set", "app", "token", input="token-one")
    begin_with_gate(f)
    f.apply(env={"TOKEN": {"secret": "token"}})
    need(until(lambda: f.all_serve("base", token="token-one") and f.idle(), 60), f.serving)
    f.must("secret", "set", "app", "token", input="wrong")
    need(until(lambda: f.status().get("pendingSettings", {}).get("rejected"), 60), "the secret was not rejected")
    f.apply(stages=[f.file["stages"][0], {"name": "rest", "approval": True}])
    for name in "s01", "s02":
        f.merge(name)
        f.reaches(name, "at_gate")
    f.apply("--hold", env={"SETTING": "held"})
    tries = lambda: sum(e["token"] == "wrong" for e in f.events("start"))
    before = tries()
    upgrade(f)
    time.sleep(10)
    f.fact("D74", not f.ran("s01", WEST), "the upgrade opened a gate")
    f.fact("D74", not any(e["setting"] == "held" for e in f.events("start")), "the upgrade rolled out a setting that was held")
    f.must("approve", "app", "--commit", f.ids["s01"])
    f.fact("D74", until(lambda: f.all_serve("base s01", WEST) and f.idle(), 60), f"a release from before the upgrade was approved, and {f.where('s01')}")
    time.sleep(3)
    f.fact("D74", not f.ran("s02", WEST), "s02 entered the last stage, and only s01 was approved")
    f.merge("s03")
    f.reaches("s03", "at_gate")
    f.must("approve", "app", "--commit", f.ids["s03"])
    f.settles("the next build is live, with the held setting and the last good secret", token="token-one", setting="held", promise="D74")
    f.fact("D74", tries() == before, "a secret that was rejected before the upgrade was rolled out again")


@scenario(90, canaries=2, previous=True)
def new_version_before_a_thaw(f):
    """The previous version takes the rollback and sees the fix. The new one takes the thaw, and must not ship what is older than the fix."""
    def mend():
        fix = f.fix("fix", "bad")
        need(until(lambda: f.commit(fix), 60), "Fleetwave has not got the fix")
        upgrade(f)
        f.fact("D74", until(f.frozen, 10), "the upgrade thawed a service")
        return fix
    thaw_after(f, mend)


@scenario(100, canaries=2, previous=True)
def new_version_in_an_incident(f):
    """The database is down from before the upgrade until after it."""
    f.begin(env={"USES": "start"})
    with f.excused():
        f.dependency_down()
        stream(f, "s", 9, 3)
        need(until(lambda: f.status().get("incident"), 90), "no incident")
        upgrade(f)
        stream(f, "t", 6, 3)
        f.dependency_up()
        f.settles("the branch is live after the outage", 150, promise="D74")
    f.fact("D74", until(lambda: not f.status().get("incident"), 30), "an incident from before the upgrade does not end")
