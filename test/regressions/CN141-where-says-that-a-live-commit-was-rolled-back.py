"""While hosts return from a rolled-back commit, `where` says of the commit before it, which is live and stays so, that it was rolled back.
The control rolls nothing back."""
import json, subprocess

from harness.operations import build, fleet, service
from harness.rig import BINARY, CONTROL, apply, await_live, fw, main, merge, repository, until, write


def scenario():
    fleet()
    origin = repository()
    build('src', before='time.sleep(6)')
    good = merge('Begin')
    apply(service(more='source: ' + json.dumps({'repository': origin, 'build': 'mkdir out; cp app.py version out/', 'output': 'out'})))
    await_live(good), write('src/version', 'bad'), await_live(merge('A bad change'))
    if not CONTROL:
        subprocess.Popen([BINARY, 'rollback', 'web', '--reason', 'bad'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wrong = until(lambda: 'it was rolled back' in (text := fw('where', good)[1]) and text, 15)
    print(wrong or fw('where', good)[1])
    return wrong


main(scenario)
