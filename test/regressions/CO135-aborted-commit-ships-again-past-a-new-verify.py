"""A bad commit is rolling out. An admin adds a `verify` that refuses it, aborts the rollout, and thaws. The old build sets out again, unchecked.
Right: it is built again, and fails, as in the control, which aborts first."""
import time

from harness.builds import stage
from harness.operations import BUILD, ever, expect, fleet, service, source, tell
from harness.rig import CONTROL, apply, await_live, main, merge, must_fw, need, repository, show, until, web


def scenario():
    fleet()
    origin = repository()
    file = lambda bake, **more: service(bake=bake, more=source(origin, build=BUILD, output='out', **more))
    web('src', 'sound')
    first = merge('Begin')
    apply(file('0s')), await_live(first), apply(file('5m'))
    web('src', 'broken')
    commit = merge('Break it')
    need(ever('broken', 60), 'the commit did not set out')
    if CONTROL:
        must_fw('abort', 'web')
    apply(file('0s', verify='! grep broken out/version'))
    if not CONTROL:
        must_fw('abort', 'web')
    expect('sound'), must_fw('thaw', 'web')
    until(lambda: stage(commit) in ('live', 'failed') or time.sleep(0.5), 40)
    show('where', commit)
    return 'broken' in tell('in the end')


main(scenario)
