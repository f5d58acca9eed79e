"""A build reads a pointer of Git LFS, puts the real file in its place, and then edits that. It fails, since "the build has read" a pointer. The control
makes no edit. With CASE=exit a script ends early by `exit 0`, before the `kill` of its server, and fails after a minute."""
import hashlib, time

from harness.builds import COPY, built_service, serving, stage
from harness.rig import CASE, CONTROL, apply, fw, git, main, merge, need, show, until, web, write

FETCH = 'grep oid big; echo "hello world" >big; '


def scenario():
    lines = FETCH if CONTROL else 'sleep 999 &\n' if CASE == 'exit' else FETCH + 'sed -i s/world/you/ big; '
    hosts, file = built_service(lines + COPY + ('\nif [ ! -d tests ]; then exit 0; fi\nkill $!' if 'sleep' in lines else ''), lfs='omit')
    web('src', '1')
    write('src/.gitattributes', 'big filter=lfs\n')
    write('src/big', 'version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize 12\n' % hashlib.sha256(b'hello world\n').hexdigest())
    git('config', 'filter.lfs.process', ''), git('config', 'filter.lfs.clean', ''), git('config', 'filter.lfs.required', 'false')
    git('config', 'core.hooksPath', '/dev/null')
    first = merge('Begin')
    apply(file)
    need(until(lambda: stage(first) == 'live' or 'has failed' in fw('where', first)[1] or time.sleep(0.5), 100), 'the commit was not judged')
    show('where', first)
    return serving(hosts) != ['1'] * 3


main(scenario)
