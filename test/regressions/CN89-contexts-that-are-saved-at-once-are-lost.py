"""Jobs that share a home each save a context of their own at once. All exit with 0, and some contexts are not there.
Right: all are kept. The control saves them one by one."""
import json, os, subprocess

from harness.rig import BINARY, CONTROL, main, must_fw, start_fleet


def scenario():
    start_fleet()
    jobs = []
    for i in range(20):
        jobs.append(subprocess.Popen([BINARY, 'context', 'add', f'job-{i}', os.environ['FLEETWAVE_IDENTITY']], stdout=subprocess.DEVNULL))
        if CONTROL:
            jobs[-1].wait()
    confirmed = sum(job.wait() == 0 for job in jobs)
    kept = len(json.loads(must_fw('context', 'list', '--json'))['folders'])
    print(confirmed, 'were confirmed, and', kept, 'are there')
    return kept < confirmed


main(scenario)
