"""An image's entry point gives $DATA/db to its own user, as database images do. After a change of run.user only the top folder is handed over, and the program finds no data.
Right: all the files of the service's former ids are handed over."""
import os

from harness.hosts import QUICK, main, small_fleet, try_apply
from harness.images import image, layer, shell_layer
from harness.rig import CONTROL, apply, fw, must, must_fw, show, until

STORE = '''
    [ -d $DATA/db ] || { mkdir -m 700 $DATA/db; echo paid >$DATA/db/order; chown -R %s $DATA/db; }
    echo "$ROUND: order-17 is $(cat $DATA/db/order || echo unknown)"
    exec sleep 999
    '''


def scenario():
    small_fleet()
    tools = ['/bin/mkdir', '/bin/chown']
    tools += [word for word in must('ldd', *tools).split() if word.startswith('/lib')]
    files = {path[1:]: open(path, 'rb').read() for path in tools} | {'store': (STORE % (0 if CONTROL else 999)).encode()}
    image('image', [shell_layer(), layer(files)], {'Cmd': ['/bin/sh', '/store']})
    service = 'name: db\nrun: {runtime: container, data: d, replace: stop-first, %s}\n' + QUICK
    apply(service % 'env: {ROUND: before}')
    must_fw('ship', '--image', os.path.abspath('image'), '-s', 'db')
    if not try_apply(service % 'env: {ROUND: after}, user: daemon'):
        return False
    until(lambda: 'after: ' in fw('logs', 'program', 'db', 'h1')[1], 30)
    return 'after: order-17 is unknown' in show('logs', 'program', 'db', 'h1')[1]


main(scenario)
