"""A fleet was once restored, and kept. Later a service is created while one store of three is down. `ship` is refused, and asks for an admin's `keep`.
With CASE=again the service was deleted after the restore. Right: two stores and the relay have answered, so the service ships, as it did in 0.3.0."""
import time

from harness.network import play, restore_backup
from harness.rig import BINARY, CASE, CONTROL, must, need, until


def scenario(f):
    if CASE == 'again':
        f.apply(), f.settle('v1')
    f.do('backup', 'fleet.backup'), restore_backup(f), f.do('keep', '--thaw')
    if CASE == 'again':
        f.must('', 'DeleteService', service='app')
        need(until(lambda: not f.serves('h1'), 30), 'h1 did not stop')
    if not CONTROL:
        f.kill('s3')
    time.sleep(8)
    f.apply()
    must(BINARY, 'secret', 'set', 'app', 'db', '--identity', 'keys/admin', input='only copy')
    code, text = f.fw('ship', f.build('v2'), '-s', 'app', lines=3, timeout=40)
    if 'keep' in text:
        f.fw('keep', 'app', '--thaw')
    f.fw('status', 'app'), f.fw('secret', 'list', 'app')
    return code != 0


play(scenario, controllers=1, relays=1, stores=3, hosts=1)
