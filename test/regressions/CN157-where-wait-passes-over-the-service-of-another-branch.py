"""The service staging follows the branch main, and web follows the branch production of the same repository. A commit that is live in staging is
pushed to production, and the pipeline runs `where COMMIT --wait`. That exits with 0 at once, although the commit then fails to build for web.
Right: it waits, and exits with 3. The control first lets the builder see the push."""
import os, time

from harness.builds import built_service, service, serving
from harness.rig import CONTROL, apply, git, main, merge, must_fw, need, show, web, write


def scenario():
    hosts, file = built_service('test ! -e broken\nmkdir out\ncp app.py version out/', branch='production', poll='5s')
    web('src', '1')
    first = merge('Begin')
    git('push', '-q', 'origin', 'main:production')
    apply(file)
    apply(service(name='staging', run={'command': 'sleep 999'},
                  source={'repository': os.path.abspath('origin.git'), 'build': 'mkdir out\ncp version out/', 'output': 'out'}))
    for name in ('web', 'staging'):
        must_fw('where', first, '-s', name, '--wait', '60s')
    web('src', '2')
    write('src/broken', '')
    commit = merge('Change')
    must_fw('where', commit, '-s', 'staging', '--wait', '60s')
    git('push', '-q', 'origin', 'main:production')
    if CONTROL:
        time.sleep(7)
    code, _ = show('where', commit, '--wait', '90s')
    need(show('where', commit, '-s', 'web', '--wait', '90s')[0] == 3, 'the commit did not fail')
    print('hosts serve', serving(hosts))
    return code == 0


main(scenario)
