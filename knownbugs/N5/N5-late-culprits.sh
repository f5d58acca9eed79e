#!/bin/sh
# N5. On a busy branch, a bad commit that lies on top of another is not reverted within five minutes, although nothing is down.
# Usage: N5-late-culprits.sh PATH/TO/fleetwave [SEED], with fleetwave-lab beside it.
# Exit code 1: the bug showed. 0: it did not. 2: it could not be staged.
# It reads the trace of one seed of `fleetwave-lab incidents`, in virtual time, and stops at the first late culprit.
exec python3 - "$(dirname "$1")/fleetwave-lab" "${2:-3}" <<'END'
import re, subprocess, sys

LIMIT, LONGEST_OUTAGE = 300, 300


def judge(trace):
    merged, calm_from = {}, 0
    for line in trace:
        if line.startswith("ok="):
            return 0
        event = re.match(r" *(\d+\.\d+)  (.*)", line)
        if not event:
            continue
        now, what = float(event[1]), event[2]
        if what.startswith("outage of"):  # Nothing counts that an outage, or its backlog, may have held up.
            merged, calm_from = {}, now + LONGEST_OUTAGE + LIMIT
        elif (bad := re.match(r"an author pushes (\S+), .* defect &", what)) and now >= calm_from:
            merged[bad[1]] = now
        elif revert := re.match(r"builder-\d+ pushes .* reverts \[(.*?)\]", what):
            for commit in revert[1].split():
                merged.pop(commit, None)
        for commit, at in merged.items():
            if now - at >= LIMIT:
                print(f"{commit} was merged at {at} s, and has not been reverted at {now} s")
                return 1
    return 2


try:
    lab = subprocess.Popen([sys.argv[1], "incidents", "--seed", sys.argv[2]], stdout=subprocess.PIPE, text=True)
except OSError as error:
    print(error)
    sys.exit(2)
try:
    sys.exit(judge(lab.stdout))
finally:
    lab.kill()
END
