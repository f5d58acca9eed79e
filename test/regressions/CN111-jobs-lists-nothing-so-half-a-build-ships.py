"""`$(jobs -p)` is empty in a build script, so a loop that waits for each job waits for none, and a file ships half written.
CASE=kill: `kill $(jobs -p)` fails a sound build. Right: what bash does."""
import textwrap

from harness.builds import built_service, fate, serving, try_apply
from harness.rig import CASE, CONTROL, main, merge, must, need, web, write

BUILD = '''
    mkdir out
    ./generate >version &
    for job in $(jobs -p); do wait $job; done
    sleep 1
    cp app.py version out/
'''
KILL = 'mkdir out\nsleep 60 &\n./generate >version\nkill $(jobs -p)\ncp app.py version out/\n'


def scenario():
    build = textwrap.dedent(KILL if CASE == 'kill' else BUILD).replace('$(jobs -p)', '$!' if CONTROL else '$(jobs -p)')
    hosts, file = built_service(build)
    web('src')
    write('src/generate', '#!/bin/sh\nprintf "first half"; sleep 3; printf ", second half"\n', 0o755)
    commit = merge('Begin')
    must('bash', '-e', '-o', 'pipefail', '-c', build, cwd='src')
    print('bash makes:', right := open('src/out/version').read())
    if not try_apply(file):
        return False
    need(fate(commit) in ('live', 'failed', 'held'), 'the commit was not judged')
    print('hosts serve', serving(hosts))
    return serving(hosts) != [right] * len(hosts)


main(scenario)
