"""An approved release soaks, and the backup has its approval. A later commit reaches the first stage. After the restore and `keep`, that release and its approval are gone.
The control merges nothing after the backup."""
from harness.network_trains import need, play, restore, told, until
from harness.rig import CONTROL


def scenario(f):
    f.begin(rollout={'waves': [100], 'bake': '500ms'})
    f.apply(stages=[{'name': 'first', 'hosts': {'name': 'h1'}}, {'name': 'rest', 'soak': '40s', 'approval': True}])
    f.reaches(f.merge('approved'), 'at_gate'), f.must('approve', 'app')
    need(f.cli('backup', 'fleet.backup')[0] == 0, 'no backup')
    if not CONTROL:
        f.reaches(f.merge('later'), 'at_gate')
    restore(f, 'fleet.backup')
    need(told(f, 'keep', '--thaw', '--reason', 'fire') == 0, 'no keep')
    passed = until(lambda: 'h2' in f.ran('approved'), 55)
    told(f, 'status', 'app')
    return not passed


play(scenario, hosts=2)
