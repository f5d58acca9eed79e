"""If `verify` changes a file of the output, as a smoke test does that opens a database or a log there, the commit is built again for ever.
Right: it fails and says why, or it ships."""
import os, time

from harness.builds import built_service, stage
from harness.rig import CONTROL, apply, main, merge, need, show, until, web


def scenario():
    hosts, file = built_service(f'''
        echo built >>{os.path.abspath("builds")}
        mkdir out
        cp app.py version out/
        echo "never run" >out/state''', verify='cat out/state' if CONTROL else 'echo "smoke test passed" >out/state')
    web('src')
    first = merge('Begin')
    apply(file)
    builds = lambda: len(open('builds').readlines()) if os.path.exists('builds') else 0
    until(lambda: stage(first) in ('live', 'failed') or builds() >= 5 or time.sleep(1), 120)
    show('where', first)
    show('status', 'web')
    print('it was built', builds(), 'times')
    need(builds(), 'the commit was never built')
    return stage(first) not in ('live', 'failed')


main(scenario)
