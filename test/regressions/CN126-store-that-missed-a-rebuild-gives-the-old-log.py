"""A store is down while a failed commit is built again and ships. Once it is back, `logs build` prints the failed build's log, and exits with 0.
Right: the log of the build that shipped. In the control the store is back before the rebuild."""
import os, subprocess, time

from harness.builds import built_service, fate
from harness.rig import CONTROL, apply, await_live, fw, main, merge, must_fw, need, processes, show, until, web, write


def scenario():
    mended = os.path.abspath('mended')
    file = built_service(f'test -e {mended} || {{ echo THE MIRROR IS DOWN; exit 1; }}\necho ALL IS WELL\nmkdir out\ncp app.py version out')[1]
    must_fw('login', 'ann', '--token', must_fw('token', 'create', '--role', 'view'), '--region', 'eu-west', '--identity', 'ann')
    web('src')
    commit = merge('Begin')
    apply(file)
    need(fate(commit) in ('failed', 'held'), 'the build did not fail')
    time.sleep(1)
    pid, args = next((pid, args) for pid, args in processes('store').items() if 'eu-west' in ' '.join(args))
    restart = lambda: (subprocess.Popen(args, stderr=subprocess.DEVNULL), time.sleep(4))
    os.kill(pid, 9)
    time.sleep(1)
    if CONTROL:
        restart()
    write(mended, '')
    fw('rebuild', commit)
    need(until(lambda: 'ALL IS WELL' in fw('logs', 'build', commit)[1], 60), 'it was not built again')
    if not CONTROL:
        time.sleep(20), restart()
    await_live(commit)
    return 'DOWN' in show('logs', 'build', commit, '--identity', 'ann')[1]


main(scenario)
