"""A rollout that began after the backup is paused in its first wave. After the restore, a plain `keep` sends it to every host.
Right: hosts keep what they run. In the control the backup has the pause."""
from harness.network_trains import need, play, restore, told, until
from harness.rig import CONTROL


def scenario(f):
    f.begin(rollout={'waves': [100], 'bake': '500ms'})
    f.apply(rollout={'waves': [50, 100], 'bake': '6s', 'deadline': '10m'})
    need(CONTROL or f.cli('backup', 'fleet.backup')[0] == 0, 'no backup')
    f.merge('doubtful')
    need(until(lambda: f.ran('doubtful'), 40), 'no wave opened')
    f.must('pause', 'app')
    need(not CONTROL or f.cli('backup', 'fleet.backup')[0] == 0, 'no backup')
    restore(f, 'fleet.backup')
    need(len(f.ran('doubtful')) == 1, 'the pause came too late')
    need(told(f, 'keep', '--reason', 'fire') == 0, 'no keep')
    spread = until(lambda: len(f.ran('doubtful')) == 2, 30)
    told(f, 'status', 'app')
    return spread


play(scenario, hosts=2)
