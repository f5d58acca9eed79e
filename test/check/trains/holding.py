"""Scenarios in which commits ship around one that is held."""
import time

from fleet import Fleet, need, sh, until
from scenarios import build_with, only_on_canaries, scenario


def merge_depending_on(f: Fleet, name: str, needed: str) -> None:
    f.pull()
    f.write(f"app/changes/{name}", "ok")
    f.git("add -A")
    f.git(f"commit -q -m {name} -m 'Depends-On: {f.ids[needed]}'")
    f.push(f.name(name))


def comes_to_serve(f: Fleet, names: str, promise: str, what: str) -> None:
    """Claims that the counted hosts come to serve exactly these changes, and that the stable release's source has just those."""
    version = " ".join(sorted(names.split()))
    done = until(lambda: f.all_serve(version, f.counted) and f.idle(), 120, 0.5)
    if f.fact(promise, done, f"{what}: hosts serve {f.serving}, and it waits for: {f.status().get('waitingFor')}"):
        rollouts = need(until(lambda: f.ask("ListRollouts", limit=500).get("rollouts"), 30), "no rollouts were listed")
        release = max(rollouts, key=lambda r: int(r["accepted"]["fleetMs"]))["release"]
        source = release.get("builtFrom") or release["commit"]
        tree = f.git(f"ls-tree --name-only {source}:app/changes", "origin").split()
        f.fact("D105", f.git(f"for-each-ref --contains {source}", "origin") and sorted(tree) == version.split(),
               f"{what}: no ref of the repository leads to that tree, and {source} has {tree}")


def no_host_loses_a_change(f: Fleet) -> None:
    had: dict[str, set[str]] = {}
    for start in (e for e in f.events("start") if e["host"] in f.counted):
        lost = had.get(start["host"], set()) - set(start["v"].split())
        if not f.fact("D105", not lost, f"{start['host']} had {sorted(lost)}, and then started ({start['v']})"):
            return
        had[start["host"]] = set(start["v"].split())


@scenario(100, canaries=4)
def ships_around_a_culprit(f: Fleet) -> None:
    """A commit crashes, another depends on it, and the leader dies in its trial. The rest ship, and the fix brings both back."""
    f.begin(source={"revert_after": "1h"})
    only_on_canaries(f)
    f.merge("bad", "crash")
    merge_depending_on(f, "dependant", "bad")
    f.merge("s01")
    need(until(lambda: f.commit("bad").get("trial"), 60), "there was no trial")
    f.kill(leader := f.leader())
    time.sleep(2)
    f.start(leader)
    comes_to_serve(f, "base s01", "D106", "the rest ship without the culprit and its dependant")
    f.merge("s02")
    comes_to_serve(f, "base s01 s02", "D105", "so does a later commit")
    f.fact("D105", f.cli("hold", f.ids["s02"], "--reason", "too late")[0] != 0, "a live commit was held")
    f.fix("fix", "bad")
    f.settles("the fix brings both back", promise="D106")
    no_host_loses_a_change(f)


@scenario(100, canaries=2)
def held_until_it_passes(f: Fleet) -> None:
    """A commit and then a migration need a package that the mirror lacks for a while. Later commits overtake only the first."""
    needs_package = f"(for name in early migration; do test ! -e app/changes/$name || test -e {f.dir}/package-for-$name || exit 1; done)"
    f.begin(source={"revert_after": "1h", "in_order": ["app/changes/migration"], "build": build_with(f, needs_package)})
    f.trouble("the mirror lacks two packages")
    f.merge("early", sound=False)
    f.merge("s01")
    comes_to_serve(f, "base s01", "D105", "a later commit ships without the one that does not build")
    sh("touch package-for-early")
    comes_to_serve(f, "base early s01", "D106", "it ships unprompted once it builds")

    f.merge("migration", sound=False)
    f.merge("s02")
    need(until(lambda: f.commit("migration").get("trial", {}).get("held"), 90), "the migration lost no round")
    time.sleep(10)
    f.fact("D106", not f.ran("s02", f.counted), "a commit overtook the migration")
    sh("touch package-for-migration")
    f.settles("both ship once the migration builds", 120, promise="D106")
    no_host_loses_a_change(f)
