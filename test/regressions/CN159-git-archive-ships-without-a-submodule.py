"""The build is `git archive HEAD | tar -x -C out`, and a commit moves a folder into a submodule. It goes live with that folder empty.
Right: it fails, as in the control, which copies with cp. With CASE=nested the build fetches the submodule, but not one inside that, and copies with cp."""
import os

from harness.builds import built_service, fate, serving
from harness.rig import CASE, CONTROL, apply, await_live, git, main, merge, must, need, web, write

FETCH = 'git -c protocol.file.allow=always submodule update --init'


def library(name, inner=None):
    must('git', 'init', '-q', '-b', 'main', name)
    if inner:
        git('-c', 'protocol.file.allow=always', 'submodule', 'add', inner, 'inner', at=name)
    else:
        write(f'{name}/prices', 'prices')
    git('add', '-A', at=name)
    git('commit', '-qm', 'Begin', at=name)
    return os.path.abspath(name)


def scenario():
    copy = 'cp -r app.py version vendor out/'
    if CASE == 'nested':
        copy = f'{FETCH} {"--recursive" if CONTROL else ""}\n{copy}'
    elif not CONTROL:
        copy = 'git archive HEAD | tar -x -C out'
    hosts, file = built_service('mkdir out\n' + copy)
    count = 'import glob; version += " has %d" % len(glob.glob("vendor/**/prices", recursive=True))'
    web('src', '1', before=count)
    write('src/vendor/prices', 'prices')
    first = merge('Begin')
    apply(file)
    await_live(first)
    git('rm', '-rq', 'vendor')
    module = library('prices')
    git('-c', 'protocol.file.allow=always', 'submodule', 'add', library('outer', module) if CASE == 'nested' else module, 'vendor')
    web('src', '2', before=count)
    need(fate(merge('Use a submodule')) in ('live', 'failed', 'held'), 'the commit was not judged')
    print('hosts serve', serving(hosts))
    return '2 has 0' in serving(hosts)


main(scenario)
