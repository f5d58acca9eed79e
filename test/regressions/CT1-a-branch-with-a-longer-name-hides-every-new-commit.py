"""Somebody pushes a copy of main under a name that goes on in another alphabet: main备份, which is "main backup". From then on builders take that
branch's tip for main's. No merged commit is ever seen, and `status` and `doctor` report nothing. Right: the next commit ships.
The control calls the copy main-backup."""
import time

from harness.builds import serving
from harness.outside import follow, reaches
from harness.rig import CONTROL, await_live, git, main, merge, repository, show, start_fleet, web


def scenario():
    hosts, origin = start_fleet(), repository()
    web('src', '1')
    first = merge('Begin')
    follow(origin)
    await_live(first)
    git('push', '-q', 'origin', 'main:refs/heads/' + ('main-backup' if CONTROL else 'main备份'))
    time.sleep(3)
    web('src', '2')
    second = merge('A sound change')
    live = reaches(second, ['live'], 60)
    show('where', second), show('status', 'web'), show('doctor')
    print('hosts serve', serving(hosts))
    return not live


main(scenario)
