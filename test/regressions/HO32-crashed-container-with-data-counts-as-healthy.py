"""The command of a container with data exits with 1 at once, and a helper takes 25 s to stop. The host calls it healthy meanwhile, and the rollout succeeds.
Right: the crash is seen at once, and the build is rolled back, as outside a container."""
from harness.hosts import main, program_log, ship, ship_image, small_fleet
from harness.rig import CONTROL, apply, show, write

FILES = {
    'start': '''
        [ $(cat ./version) = 1 ] && exec sleep 999
        sh ./uploader &
        sleep 0.3; echo cannot start; exit 1
        ''',
    'uploader': '''
        trap 'trap "" TERM; sleep 25; exit' TERM
        while :; do sleep 0.1; done
        '''}


def scenario():
    small_fleet()
    apply(f'name: jobs\nrun: {{runtime: {"process" if CONTROL else "container"}, command: [/bin/sh, ./start], data: d, replace: stop-first}}\n')
    for version, flags in ('1', []), ('2', ['--detach']):
        if CONTROL:
            for name, text in FILES.items():
                write(f'build/{name}', text)
            ship('jobs', version, *flags)
        else:
            ship_image('jobs', version, FILES, *flags)
    code, _ = show('watch', 'jobs', '--timeout', '45s', lines=3)
    program_log('jobs')
    return code == 0


main(scenario)
