"""A sound commit has been seen, and is being built, when the git server shows the tip before it for 40 s, as a replica that lags does. The commit
is dropped. The server then catches up, and nobody has force-pushed. The commit never ships. In the control the lag lasts 10 s."""
import time

from harness.builds import COPY, built_service, serving, stage
from harness.rig import CONTROL, apply, await_live, git, main, merge, need, show, until, web, write


def scenario():
    hosts, file = built_service('sleep $(cat pause); ' + COPY)
    web('src', '1')
    write('src/pause', '0')
    first = merge('Begin')
    apply(file)
    await_live(first)
    web('src', '2')
    write('src/pause', '6')
    commit = merge('A sound change')
    need(until(lambda: stage(commit), 20), 'it was not seen')
    git('update-ref', 'refs/heads/main', first, at='origin.git')
    time.sleep(10 if CONTROL else 40)
    git('update-ref', 'refs/heads/main', commit, at='origin.git')
    arrived = until(lambda: serving(hosts) == ['2'] * 3, 90)
    show('where', commit)
    show('status', 'web', lines=20)
    print('hosts serve', serving(hosts))
    return not arrived


main(scenario)
