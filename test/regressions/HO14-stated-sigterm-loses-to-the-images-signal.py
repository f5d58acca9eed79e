"""The file states stop_signal: SIGTERM, and the image has STOPSIGNAL SIGQUIT from its base. The program gets SIGQUIT, and does not save.
Right: a stated signal is sent, as any other stated one is."""
from harness.hosts import QUICK, main, ship_image, small_fleet
from harness.rig import CONTROL, apply, show

STORE = '''
    trap 'echo saved; exit' TERM INT
    trap 'echo got SIGQUIT; exit 1' QUIT
    while :; do sleep 0.1; done
    '''


def scenario():
    small_fleet()
    apply(f'name: db\nrun: {{runtime: container, data: d, replace: stop-first, stop_signal: {"SIGINT" if CONTROL else "SIGTERM"}}}\n' + QUICK)
    for version in '12':
        ship_image('db', version, {'store': STORE}, Cmd=['/bin/sh', '/store'], StopSignal='SIGQUIT')
    return 'saved' not in show('logs', 'program', 'db', 'h1')[1]


main(scenario)
