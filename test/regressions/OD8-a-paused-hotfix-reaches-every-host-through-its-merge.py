"""A hotfix has been merged, and an operator pauses its rollout in the first wave. That rollout reaches its deadline (or, with CASE=abort, is aborted).
Nothing is frozen, and the train takes the same change to every host. Right: the pause leaves the service frozen, as in the control,
in which the same commit was shipped with `ship --commit`."""
import time

from harness.rig import CASE, CONTROL, apply, git, main, need, show, until
from harness.tracks import branch, everywhere, file, history, start
from harness.trains import built, freeze, order, push, seen, tell, thaw


def scenario() -> bool:
    start()
    apply(file(rollout={'waves': [30, 100], 'bake': '4s', 'deadline': '40s'}))
    branch('urgent', risky=1)
    if CONTROL:
        freeze(), git('merge', '--no-ff', '--no-edit', 'urgent'), built(merged := seen(push()))
        order('ship', 'web', '--commit', merged, '--despite-freeze', '--detach'), thaw()
    else:
        order('hotfix', 'web', 'urgent', '--detach')
    need(until(lambda: any(everywhere('risky')), 30), 'the first wave did not open')
    order('pause', 'web', '--reason', 'it looks wrong')
    paused = history()[0]['id']
    need(not all(everywhere('risky')), 'the pause came too late')
    if not CONTROL:
        git('merge', '--no-ff', '--no-edit', 'urgent'), seen(push())
    if CASE == 'abort':
        order('abort', paused)
    need(until(lambda: any(r['id'] == paused and r.get('ending') for r in history()), 70, every=0.5), 'the rollout did not end')
    spread = until(lambda: all(everywhere('risky')), 20)
    time.sleep(0.5), tell(), show('history', 'web'), show('status', 'web')
    return bool(spread)


main(scenario)
