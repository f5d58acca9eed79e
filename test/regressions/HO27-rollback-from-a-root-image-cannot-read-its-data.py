"""An image with USER 999 is followed by one that runs as root and writes a private file. After a rollback that file is not handed back, and the first image finds no data.
Right: the files belong to the user of whichever image runs."""
from harness.hosts import QUICK, main, program_log, ship_image, small_fleet
from harness.rig import CONTROL, apply, fw, must_fw, until

STORE = '''
    umask 077
    [ $(cat /version) = 2 ] && echo paid >$DATA/order
    echo "version $(cat /version): order-17 is $(cat $DATA/order || echo unknown)"
    exec sleep 999
    '''


def scenario():
    small_fleet()
    apply('name: db\nrun: {runtime: container, data: d, replace: stop-first}\n' + QUICK)
    for version, user in ('1', '999'), ('2', '1000' if CONTROL else '0'):
        ship_image('db', version, {'store': STORE}, Cmd=['/bin/sh', '/store'], User=user)
    must_fw('rollback', 'db', '--reason', 'test')
    since = lambda: fw('logs', 'program', 'db', 'h1')[1].split('version 2: ')[-1]
    until(lambda: 'version 1: ' in since(), 30)
    program_log('db')
    return 'version 1: order-17 is paid' not in since()


main(scenario)
