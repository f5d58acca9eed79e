"""The build puts a file of settings into a submodule that it has not fetched, and copies the folder. The commit goes live without the submodule's files.
Right: it fails, as it does in the control, which does not write there. CASE=lfs compresses a pointer of Git LFS in place."""
import os

from harness.builds import built_service, fate, serving
from harness.rig import CASE, CONTROL, apply, git, main, merge, must, need, web, write


def scenario():
    if CASE:
        step = 'gzip -nc theme/model >packed; mv packed ' + ('theme/model.gz' if CONTROL else 'theme/model')
    else:
        step = 'true' if CONTROL else 'cp version theme/settings'
    hosts, file = built_service(f'{step}\nmkdir out\ncp -r app.py version theme out/')
    web('src', handle='if self.path == "/theme": return self.say(200, subprocess.getoutput("ls theme; zcat theme/model"))')
    if CASE:
        write('src/.gitattributes', 'theme/model filter=lfs diff=lfs merge=lfs -text\n')
        write('src/theme/model', f'version https://git-lfs.github.com/spec/v1\noid sha256:{"a" * 64}\nsize 123456\n')
    else:
        must('git', 'init', '-q', '-b', 'main', 'theme')
        write('theme/style.css', 'body {}')
        git('add', '-A', at='theme'), git('commit', '-qm', 'A theme', at='theme')
        git('-c', 'protocol.file.allow=always', 'submodule', 'add', '-q', os.path.abspath('theme'), 'theme')
    git('config', 'core.hooksPath', '/dev/null')
    first = merge('Begin')
    apply(file)
    ended = fate(first)
    need(ended in ('live', 'failed', 'held'), 'the commit was not judged')
    print('in theme/, hosts have', serving(hosts, '/theme'))
    return ended == 'live'


main(scenario)
