"""A held merge brings 260 commits. A commit with `Depends-On` the oldest of them ships without it. It must wait.
CASE=where: the merge is live, and `where --wait` never finds that oldest commit. CASE=gate: that commit is reverted, and still passes a gate."""
import time

from harness.rig import CASE, CONTROL, main, need, show, until
from harness.trains import (
    all_serve, begin, begin_with_gate, commit, ever, freeze, hold, land, live, merge_branch, order, push, reaches, revert, stage, tell, thaw,
)


def scenario():
    (begin_with_gate if CASE == 'gate' else begin)(hold=True)
    freeze()
    large, inside = merge_branch(lambda: [commit('schema', schema=1)] + [commit(f'step {i}', step=i) for i in range(200 if CONTROL else 259)])
    if not CASE:
        hold(large)
    thaw()
    if CASE == 'where':
        live(large)
        return show('where', inside[0], '--wait', '10s', lines=4)[0] == 5
    if CASE == 'gate':
        reaches(large, 'at_gate')
        revert(inside[0])
        reaches(push(), 'at_gate')
        order('approve', 'web')
        need(all_serve('step'), 'nothing passed the gate')
        time.sleep(1), tell()
        return ever(lambda files: 'schema' in files, hosts=[1, 2])
    code = land(f'code\n\nDepends-On: {inside[0]}', code=1)
    until(lambda: stage(code) == 'live', 12)
    tell(code)
    return ever(lambda files: 'code' in files and 'schema' not in files)


main(scenario)
