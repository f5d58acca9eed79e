"""A container keeps its files under a `:rw` mount, on a disk of their own. The host boots without that disk. The program starts on the empty folder
beneath, and confirms a write that is hidden once the disk is back. The folder that `mounts` names is a bind mount of the disk's, as from fstab, and is made without it too.
With CASE=within the disk is mounted within that folder instead.
Right: it is not started. In the control `mounts` names the disk's own folder."""
import os

from harness.hosts import QUICK, main, shut_down_host, small_fleet, start
from harness.images import image, layer, shell_layer
from harness.rig import CASE, CONTROL, apply, fw, must, must_fw, need, show, until, write

STORE = '''
    read boot <%s/boot
    echo "boot $boot has [$(cat $DB/ledger)]"
    echo "write-$boot" >>$DB/ledger && echo "boot $boot has saved"
    exec sleep 999
    '''
BINDS = CASE != 'within' and not CONTROL


def mount(disk):
    must('mount', '--bind', 'disk', 'srv/db') if disk else None
    must('mount', '--bind', 'srv/db', 'bound') if BINDS else None


def reboot(number, had_disk, disk):
    shut_down_host()
    must('umount', 'bound') if BINDS else None
    must('umount', 'srv/db') if had_disk else None
    mount(disk), write('notes/boot', f'{number}\n'), start('h1')


def log():
    return fw('logs', 'program', 'db', 'h1')[1]


def scenario():
    small_fleet()
    here = os.getcwd()
    must('mkdir', '-p', '-m', '777', 'disk', 'bound', 'srv', 'srv/db'), write('notes/boot', '1\n')
    must('mount', '-t', 'tmpfs', '-o', 'mode=777', 'disk', 'disk'), mount(disk=True)
    image('image', [shell_layer(), layer({'store': (STORE % f'{here}/notes').encode()})], {'Cmd': ['/bin/sh', '/store']})
    named, files = ('bound', 'bound') if BINDS else ('srv/db' if CONTROL else 'srv', 'srv/db')
    apply(f'name: db\nrun: {{runtime: container, replace: stop-first, drain: 1s, env: {{DB: {here}/{files}}}, mounts: [{here}/notes, "{here}/{named}:rw"]}}\n' + QUICK)
    must_fw('ship', '--image', os.path.abspath('image'), '-s', 'db')
    need(until(lambda: 'boot 1 has saved' in log(), 30), 'nothing was saved: ' + log())
    need(os.path.exists('disk/ledger'), 'the program does not write to the disk')
    reboot(2, had_disk=True, disk=False)
    empty = until(lambda: 'boot 2 has saved' in log(), 20)
    show('hosts')
    reboot(3, had_disk=False, disk=True)
    need(until(lambda: 'boot 3 has saved' in log(), 30), 'it did not start with its disk')
    show('logs', 'program', 'db', 'h1', lines=20)
    return empty


main(scenario)
