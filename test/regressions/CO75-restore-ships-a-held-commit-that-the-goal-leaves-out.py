"""A commit is held after the backup, and the hosts' signed goal says that their release lacks it. After the restore, `keep --thaw` ships it without a word.
In the control the backup is taken after the hold."""
import time

from harness.network_trains import need, play, restore, told, until
from harness.rig import CONTROL


def scenario(f):
    f.begin(rollout={'waves': [100], 'bake': '500ms'})
    need(f.cli('backup', 'early.backup')[0] == 0, 'no backup')
    f.must('freeze', 'app', '--reason', 'wait')
    f.merge('embargoed'), f.merge('other')
    need(until(lambda: f.where('other')[0], 30), 'the commits were not seen')
    f.must('hold', f.ids['embargoed'], '--reason', 'not before the launch'), f.must('thaw', 'app')
    f.reaches('other', 'live')
    need(f.cli('backup', 'late.backup')[0] == 0, 'no backup')
    restore(f, 'late.backup' if CONTROL else 'early.backup')
    if told(f, 'keep', '--thaw', '--reason', 'fire'):
        return False
    shipped = until(lambda: f.ran('embargoed'), 30)
    time.sleep(3)
    told(f, 'where', f.ids['embargoed'])
    return shipped


play(scenario, hosts=2)
