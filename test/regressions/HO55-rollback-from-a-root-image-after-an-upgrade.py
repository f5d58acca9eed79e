"""As HO27, but the image that runs as root was started before the host was upgraded, and goes on running. The rollback comes once the supervisor
is new. The private file is not handed back. The control restarts the host at the upgrade. Needs RELEASED. It takes up to 7 minutes.
Right: the files belong to the user of whichever image runs."""
import os, textwrap, time

from harness.hosts import QUICK, main, old_apply, old_fleet, program_log, shut_down_host, start, stop, supervisor_of, upgrade_servers
from harness.images import image, layer, shell_layer
from harness.rig import BINARY, CONTROL, NotStaged, RELEASED, fw, must, must_fw, need, show, until

STORE = '''
    umask 077
    [ $(cat /version) = 2 ] && echo paid >$DATA/order
    echo "version $(cat /version): order-17 is $(cat $DATA/order || echo unknown)"
    exec sleep 999
    '''


def is_new():
    try:
        return os.path.getsize(f'/proc/{supervisor_of("db")}/exe') == os.path.getsize(BINARY)
    except (OSError, NotStaged):
        return False


def scenario():
    old_fleet()
    old_apply('name: db\nrun: {runtime: container, data: d, replace: stop-first}\n' + QUICK)
    for version, user in ('1', '999'), ('2', '0'):
        files = {'store': textwrap.dedent(STORE).encode(), 'version': version.encode()}
        image('image', [shell_layer(), layer(files)], dict(Cmd=['/bin/sh', '/store'], User=user))
        must(RELEASED, 'ship', '--image', os.path.abspath('image'), '-s', 'db')
    upgrade_servers()
    shut_down_host() if CONTROL else stop('h1')
    start('h1')
    need(until(is_new, 420), 'the supervisor was not replaced')
    time.sleep(8)
    must_fw('rollback', 'db', '--reason', 'test')
    since = lambda: fw('logs', 'program', 'db', 'h1')[1].split('version 2: ')[-1]
    need(until(lambda: 'version 1: ' in since(), 30), 'the first image did not start')
    program_log('db')
    show('status')
    return 'version 1: order-17 is paid' not in since()


main(scenario)
