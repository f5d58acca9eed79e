"""CI builds the tip of each push. One push has a commit that breaks the build, and then one of documents. `publish --failed --wait` exits with 0,
and the bad commit waits for CI for ever. Right: one of the two is said to have failed, as in the control, where the tip changes the program too."""
from harness.builds import service, stage
from harness.rig import CONTROL, apply, git, main, merge, must_fw, repository, show, start_fleet, web, write


def scenario():
    start_fleet()
    origin = repository()
    web('src', '1')
    first = merge('Begin')
    apply(service(source={'repository': origin, 'paths': ['version', 'app.py']}))
    web('out', '1')
    must_fw('publish', 'out', '-s', 'web', '--commit', first, '--wait')
    web('src', 'broken')
    git('commit', '-qam', 'Break the build')
    bad = git('rev-parse', 'HEAD')
    write('src/version' if CONTROL else 'src/README', 'still broken')
    code, _ = show('publish', '-s', 'web', '--commit', merge('Describe it'), '--failed', 'the tests fail', '--wait', '--timeout', '20s')
    show('where', bad, '--wait', '10s')
    return code == 0 and stage(bad) == 'waiting'


main(scenario)
