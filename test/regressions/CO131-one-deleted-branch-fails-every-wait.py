"""A second service follows a branch of the same repository, which is then deleted. From then on `where --wait` runs out for each commit of main,
although it is live. Right: it exits with 0, as in the control, where the branch stays."""
from harness.operations import BUILD, fleet, service, source
from harness.rig import CONTROL, apply, git, main, merge, must_fw, repository, show, web


def scenario():
    fleet()
    origin = repository()
    web('src', '1')
    first = merge('Begin')
    git('push', '-q', 'origin', 'main:preview')
    apply(service(more=source(origin, build=BUILD, output='out')))
    apply(service(name='preview', port=8081, more=source(origin, build=BUILD, output='out', branch='preview')))
    for name in ('web', 'preview'):
        must_fw('where', first, '-s', name, '--wait', '60s')
    if not CONTROL:
        git('push', '-q', 'origin', ':preview')
    web('src', '2')
    commit = merge('Change')
    must_fw('where', commit, '-s', 'web', '--wait', '60s')
    return show('where', commit, '--wait', '25s')[0] != 0


main(scenario)
