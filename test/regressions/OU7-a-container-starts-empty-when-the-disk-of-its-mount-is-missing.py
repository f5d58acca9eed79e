"""A container keeps its files in a `:rw` mount, which has a disk of its own. The host boots without that disk. The program starts on the empty folder
beneath, counts as healthy, and confirms a write that is hidden once the disk is back. Right: it is not started, and `status` says why.
The control names the same folder as `run.data`."""
import os

from harness.hosts import QUICK, main, shut_down_host, small_fleet, start
from harness.images import image, layer, shell_layer
from harness.rig import CONTROL, apply, fw, must, must_fw, need, show, until

STORE = '''
    read boot <%s/boot
    echo "boot $boot has [$(cat $DB/ledger)]"
    echo "write-$boot" >>$DB/ledger && echo "boot $boot has saved"
    exec sleep 999
    '''


def boot(number, disk):
    must('mount', '--bind', 'disk', 'mnt') if disk else None
    open('notes/boot', 'w').write(f'{number}\n')
    start('h1')


def log():
    return fw('logs', 'program', 'db', 'h1')[1]


def scenario():
    small_fleet()
    here = os.getcwd()
    os.mkdir('notes'), os.mkdir('disk'), os.mkdir('mnt'), os.chmod('mnt', 0o777), open('notes/boot', 'w').write('1\n')
    must('mount', '-t', 'tmpfs', '-o', 'mode=777', 'disk', 'disk'), must('mount', '--bind', 'disk', 'mnt')
    image('image', [shell_layer(), layer({'store': (STORE % f'{here}/notes').encode()})], {'Cmd': ['/bin/sh', '/store']})
    place = f'data: {here}/mnt, mounts: [{here}/notes]' if CONTROL else f'mounts: [{here}/notes, "{here}/mnt:rw"]'
    apply(f'name: db\nrun: {{runtime: container, replace: stop-first, drain: 1s, env: {{DB: {here}/mnt}}, {place}}}\n' + QUICK)
    must_fw('ship', '--image', os.path.abspath('image'), '-s', 'db')
    need(until(lambda: 'boot 1 has saved' in log(), 30), 'nothing was saved: ' + log())
    shut_down_host(), must('umount', 'mnt'), boot(2, disk=False)
    empty = until(lambda: 'boot 2 has saved' in log(), 25)
    until(lambda: 'healthy on' in fw('hosts')[1], 8), show('hosts'), show('status', 'db')
    shut_down_host(), boot(3, disk=True)
    need(until(lambda: 'boot 3 has saved' in log(), 30), 'it did not start with its disk')
    show('logs', 'program', 'db', 'h1', lines=20)
    return empty


main(scenario)
