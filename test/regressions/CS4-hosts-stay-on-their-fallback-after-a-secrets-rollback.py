"""A password is replaced, and a later build needs it. Then the database goes back to the old password, so that build fails, and hosts fall back on the build before.
`rollback --secret` confirms that hosts are returning to the old version and keep their builds. But they still hold the failures under the new password against the
stable build, and stay on the fallback for six hours. Right: they start the stable build with the old password, within `rollback_deadline`.
In CASE=both the earlier build needs the password too, and programs are replaced start-first. Hosts then start that earlier build, and serve it for a minute.
CONTROL=1 sets the old value again instead.
"""
import os
import time

from harness.operations import expect, fleet, secret, served, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, need, show, until, write

NEEDS_PASSWORD = '''
    import threading
    def check():
        if os.environ["PW"] not in open("%s").read().split(): os._exit(1)
    def watch():
        while True: check(); time.sleep(0.2)
    check(); threading.Thread(target=watch, daemon=True).start()
'''


def scenario():
    fleet(), write('valid', 'old new'), secret('old')
    needs, both = NEEDS_PASSWORD % os.path.abspath('valid'), CASE == 'both'
    file = service('PW: {secret: PW}', 'hosts: {}', '' if both else ', replace: stop-first, home: read-only')
    apply(file.replace('bake: 0s', 'bake: 0s, rollback_deadline: 30s'))
    ship('b1', before=needs * both), secret('new'), expect('b1 PW=new'), ship('b2', before=needs), expect('b2 PW=new')
    write('valid', 'old')
    if both:
        time.sleep(15)
    else:
        expect('b1 PW=new'), time.sleep(75)  # Hosts try the stable build once more after a minute.
    tell('before the order')
    if CONTROL:
        secret('old')
    else:
        need(show('rollback', 'web', '--secret', 'PW', '-m', 'the database has the old one again')[0] == 0, 'the rollback was refused')
    back = until(lambda: served() == ['b2 PW=old'] * 3, 30 if both else 150, 1)
    tell('afterwards'), show('status', 'web'), show('hosts', 'web')
    return not back


main(scenario)
