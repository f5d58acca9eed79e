"""A scenario in which unmerged code is tried beside the train."""
import json
import threading
from typing import Any

from fleet import Fleet, background, need, until
from scenarios import scenario


def try_branch(f: Fleet, name: str, does: str, hosts: list[str], lasts: str) -> str:
    """Pushes one change to a branch of its own, orders its tryout, and returns the id of that."""
    f.pull()
    f.change(name, does)
    f.git(f"push -q origin HEAD:refs/heads/{name}")
    return str(json.loads(f.must("try", "app", name, *hosts, "--for", lasts, "--detach", "--json"))["tryout"])


def result_of(f: Fleet, tryout: str) -> str:
    def final() -> list[str]:
        listed = f.ask("GetService", service="app").get("tryouts", [])
        return [t["state"] for t in listed if t["id"] == tryout and t.get("outcome")]
    return str((until(final, 120) or ["no result"])[0])


def record_rollouts(f: Fleet, stop: threading.Event) -> None:
    """Gives the checks on endings those of tryouts too."""
    shown: dict[str, Any] = {}
    while not stop.wait(0.4):
        for r in f.ask("ListRollouts", service="app", limit=500, withTryouts=True).get("rollouts", []):
            if r.get("tryoutOf") and shown.get(r["id"], "unseen") != r.get("ending"):
                shown[r["id"]] = r.get("ending")
                f.note("rollout", rollout=r)


@scenario(40, hosts=5, canaries=0)
def tryouts_stay_on_their_hosts(f: Fleet) -> None:
    """A branch that crashes and a sound one are tried in turn, while commits ship and the leader dies."""
    f.begin(**{"try": {"secrets": True}})
    tried, others, stop = f.counted[:2], f.counted[2:], threading.Event()
    background(record_rollouts, f, stop)
    with f.excused(*tried):  # They lack the commits that ship meanwhile.
        bad = try_branch(f, "bad", "crash", tried, "10m")
        f.merge("first")
        f.fact("D173", (result := result_of(f, bad)) == "STATE_FAILED", f"the branch that crashes has {result}")
        f.settles("the train goes on beside a bad tryout", promise="D173")

        sound = try_branch(f, "sound", "ok", tried, "10m")
        need(until(lambda: f.ran("sound") == sorted(tried), 90), "the sound branch was not started")
        f.kill(leader := f.leader())
        f.merge("second")
        f.settles("the train goes on beside a sound tryout", hosts=others, promise="D173")
        f.start(leader)
        f.fact("D173", all("sound" in (f.serving[h][0] or "") for h in tried), f"the train has taken the tryout's hosts: {f.serving}")

        again = json.loads(f.must("try", "app", "sound", *tried, "--for", "2s", "--detach", "--json"))["tryout"]
        results = result_of(f, sound), result_of(f, again)
        f.fact("D173", results == ("STATE_STOPPED", "STATE_PASSED"), f"a tryout and its repeat have {results}")
        f.settles("the hosts of a tryout that has passed go back to the branch", promise="D173")
    stop.set()
    strays = f.ran("bad", others) + f.ran("sound", others)
    f.fact("D173", not strays and not f.barred, f"{strays} have run unmerged code, and the bars are {f.barred}")
