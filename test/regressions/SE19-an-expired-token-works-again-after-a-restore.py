"""A token for admins is in the backup, expires, and is refused. After a restore it enrols an admin.
Right: a token that has expired stays so."""
import json, os, time

from harness.operations import backup, fleet, restore, service
from harness.rig import CONTROL, apply, fw, main, must_fw, need, show


def scenario():
    fleet()
    token = json.loads(must_fw('token', 'create', '--role', 'admin', '--ttl', '30s', '--json'))['token']
    backup()
    time.sleep(33)
    login = lambda name: fw('login', name, '--token', token, '--identity', os.path.abspath(name))
    apply(service())
    code, text = login('early')
    print('before the restore:', code, text)
    need(code != 0, 'the token did not expire')
    if CONTROL:
        backup()
    restore()
    code, text = login('late')
    print('after the restore:', code, text)
    return code == 0 and show('backup', 'other.backup', '--identity', 'late')[0] == 0


main(scenario)
