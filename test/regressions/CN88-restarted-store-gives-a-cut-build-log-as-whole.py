"""One store dies during a build, and is back 20 s after its end. `logs build` then often prints only the log's beginning, and exits with 0,
though the other store has it all. Right: the whole log, or an error. The control restarts the store after the build."""
import os, subprocess, time

from harness.builds import built_service
from harness.rig import CONTROL, apply, await_live, fw, main, merge, need, processes, until, web


def scenario():
    hosts, file = built_service('echo compiling; sleep 6; echo 3 tests were skipped; mkdir out; cp app.py version out/')
    web('src')
    first = merge('Begin')
    apply(file)
    need(until(lambda: 'compiling' in fw('logs', 'build', first)[1], 30), 'the build did not begin')
    time.sleep(1)
    if CONTROL:
        await_live(first)
    pid, args = next((pid, args) for pid, args in processes('store').items() if args[1:2] == ['store'])
    os.kill(pid, 15)
    need(until(lambda: 'skipped' in fw('logs', 'build', first)[1], 40), 'the build did not end')
    time.sleep(20)
    subprocess.Popen(args, stdout=open('store.log', 'w'), stderr=subprocess.STDOUT)
    time.sleep(5)
    answers = [fw('logs', 'build', first) for _ in range(30)]
    for answer in set(answers):
        print(answers.count(answer), 'times:', answer)
    return any(code == 0 and 'skipped' not in text for code, text in answers)


main(scenario)
