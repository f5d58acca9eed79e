"""`source.paths` has `**/*.py`, and a commit moves a submodule on to a version with other .py files. It is ignored, and `where --wait` exits 0.
It changes files that the pattern covers, so it must ship."""
import os

from harness.rig import CONTROL, apply, git, main, must, show, write
from harness.trains import commit, head, land, live, prepare, push, served, service, tell


def scenario():
    prepare()
    must('git', 'init', '-q', '-b', 'main', 'library')
    def release(version):
        write('library/library.py', version)
        git('add', '-A', at='library'), git('commit', '-qm', version, at='library')
    release('old')
    git('-c', 'protocol.file.allow=always', 'submodule', 'add', '-q', os.path.abspath('library'), 'library')
    commit('add the library')
    push()
    apply(service(paths=['app', 'library/*.py' if CONTROL else '**/*.py'], submodules='omit',
                  build='git -c protocol.file.allow=always submodule update --init; cp library/library.py app/f; cp -r app out'))
    live(head())
    release('fixed')
    git('pull', '-q', at='src/library')
    update = land('update the library')
    show('where', update, '--wait', '60s')
    tell()
    return served()['library.py'] != 'fixed'


main(scenario)
