"""Builders keep one mirror and one copy of the sources for several services. No build may see what another did, or what a crash left."""
import os
import random
import shutil
import time
from pathlib import Path

from fleet.hosts import repeating
from fleet.mixed import Storm
from fleet.programs import open_up
from fleet.rig import PATIENCE, Fleet
from fleet.scenarios import BUILD
from fleet.suite import scenario
from harness.rig import need
from harness.system import now, sh, until

LISTING = "{ find . -name .git -prune -o -printf '%p %y %l\\n' -type f -perm -u+x -printf '%p runs\\n'; " \
          "find . -name .git -prune -o -type f -exec cksum {} +; } | LC_ALL=C sort"
# A build lists its checkout, and then spoils that and whatever else of the builder's it can write to.
REPORT_AND_SPOIL = f"""
report=$(mktemp /run/open/targets/$FLEETWAVE_COMMIT.$FLEETWAVE_SERVICE.XXXXXX)
{LISTING} >$report
stat -f -c %T . >$report.kind
sleep 0.5
{BUILD}
find files module -type f ! -name .git | while read -r file; do echo spoilt >>"$file"; done
rm -rf files/a files/b; echo junk | tee files/junk ignored >/dev/null
git config core.autocrlf true || true
find $(cat .git/objects/info/alternates)/.. ../../@* -writable ! -type l >$report.writable 2>/dev/null || true
mv $report $report.listing
"""


def change_something(f: Fleet, chance: random.Random) -> None:
    path = Path("repo/files", chance.choice(["a", "b", "c", "d e"]))
    kind = chance.choice(["file", "file", "folder", "link", "nothing", "mode", "attributes", "module"])
    text = f"$Id$ {chance.randrange(10)}\n"  # Edits keep the size.
    if kind == "mode" and path.is_file():
        path.chmod(path.stat().st_mode ^ 0o111)
    elif kind == "attributes":
        Path("repo/files/.gitattributes").write_text(chance.choice(["* text eol=crlf\n", "* ident\n", ""]))
    elif kind == "module":
        Path("module", chance.choice("xyz")).write_text(text)
        f.git("-C ../module add -A")
        f.git("-C ../module commit -q --allow-empty -m module")
        f.git("-C module pull -q")
    elif kind != "mode":
        sh(f"rm -rf '{path}'")
        if kind == "link":
            path.symlink_to("steady")
        elif kind != "nothing":
            path = path / "inside" if kind == "folder" else path
            path.parent.mkdir(exist_ok=True)
            path.write_text(text)


def listing_of_a_new_clone(commit: str) -> set[str]:
    shutil.rmtree("images/clone", ignore_errors=True)
    return set(sh(f"git clone -q --no-checkout repo images/clone && cd images/clone && git checkout -q {commit} && "
                  f"git -c protocol.file.allow=always submodule -q update --init && {LISTING}").splitlines())


@scenario(110, hosts=2, builders=2, disks="b")
def checkouts_are_exact(f: Fleet) -> None:
    """Two services build every commit of one repository, and each build spoils what it can. Builders are killed, lose power, and go back to old
    disks. Every checkout must be what a new clone would be."""
    def merge() -> str:
        commit = f.commit(f"v{len(f.sizes)}")
        f.push()
        return commit

    chance, faults = random.Random(random.random()), random.Random(random.random())
    f.run = {"env": open_up(f)}
    for builder in f.builders:
        f.power_off(builder)
        f.snapshot(builder)
        f.args[builder] += ["--build-user", "nobody", "--jobs", "3"]
        f.start(builder)
    sh("git init -q -b main module && git init -q -b work repo && mkdir repo/files && echo '$Id$' >repo/files/steady && echo ignored >repo/.gitignore")
    f.git("-C ../module commit -q --allow-empty -m module")
    f.git(f"-c protocol.file.allow=always submodule -q add {f.dir}/module module")
    first = merge()
    f.apply()
    source = {"repository": f"{f.dir}/repo", "buildCommand": REPORT_AND_SPOIL, "output": "out", "pollMs": 300, "submodules": {"module": f"{f.dir}/module"}}
    f.must("P1", "ApplyService", service=f.get("GetService", service="app")["service"] | {"source": source})
    f.must("P1", "ApplyService", service={"name": "other", "run": {"command": ["/bin/sleep", "infinity"]}, "source": source,
                                          "policy": {"wavesPercent": [100], "bakeMs": 500}})
    f.need("P9", until(lambda: f.ask("GetCommit", commit=first, service="app").get("stage") == "live", 120), f"the first commit is not live: {f.waiting_for()}")
    f.load()

    def strike() -> None:
        time.sleep(faults.uniform(2, 6))
        Storm(f).strike(faults, faults.choice(f.builders), ["kill", "power", "power", "power", "old"])

    end = now() + 80
    with repeating(strike):
        while now() < end:
            for _ in range(3):
                change_something(f, chance)
            merge()
            time.sleep(chance.choice([0.1, 1, 3]))
    merge()
    f.due("P9", list(f.sizes)[-1], PATIENCE, "the last commit")

    reports = sorted(Path("targets").glob("*.listing"))
    need(len(reports) > 20, "hardly anything was built")
    need(any("overlay" in report.with_suffix(".kind").read_text() for report in reports), "no builder kept its sources")
    expected = {commit: listing_of_a_new_clone(commit) for commit in {report.name[:40] for report in reports}}
    for report in reports:
        seen, right = set(report.read_text().strip().splitlines()), expected[report.name[:40]]
        f.fact("D118", seen == right, f"the checkout {report.stem} had {sorted(seen - right)}, and lacked {sorted(right - seen)}")
        writable = report.with_suffix(".writable").read_text().split()
        f.fact("D71", not writable, f"the build {report.stem} could write to {[os.path.normpath(path) for path in writable[:3]]}")
    f.saw(f"{len(reports)} checkouts of {len(expected)} commits were compared")
