"""In a working folder that was reached through a link, `ship ../out` ships another folder than the one that `cat ../out/version` reads, and succeeds.
Right: PATH means what it means to every other program."""
import os

from harness.builds import service, serving
from harness.rig import BINARY, CONTROL, apply, main, run, start_fleet, web


def scenario():
    hosts = start_fleet()
    apply(service())
    os.makedirs('disk/project/src')
    web('disk/project/out', 'just built')
    web('home/out', 'left over from last year')
    os.symlink('../disk/project/src', 'home/src')
    print(run('sh', '-c', f'cd {"disk/project" if CONTROL else "home"}/src && cat ../out/version && echo && "$0" ship ../out -s web', BINARY)[1])
    print('hosts serve', serving(hosts))
    return 'left over from last year' in serving(hosts)


main(scenario)
