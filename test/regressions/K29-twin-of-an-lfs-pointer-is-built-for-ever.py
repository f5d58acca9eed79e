"""A commit whose output may be a copy of a Git LFS pointer is neither built nor failed. It is tried again for ever.
Right: it fails and says why, or it ships."""
import os, time

from harness.builds import built_service, stage
from harness.rig import CONTROL, apply, git, main, merge, need, show, until, web, write

POINTER = 'version https://git-lfs.github.com/spec/v1\noid sha256:' + 'ab' * 32 + '\nsize 12345\n'


def scenario():
    hosts, file = built_service(f'''
        echo built >>{os.path.abspath("builds")}
        grep -q oid model.bin
        echo "the model, as if fetched" >model.bin
        mkdir out
        cp -r app.py version model.bin fixtures out/''', lfs='omit')
    web('src')
    write('src/.gitattributes', '*.bin filter=lfs\n')
    write('src/model.bin', POINTER)
    write('src/fixtures/pointer.txt', POINTER.replace('12345', '54321') if CONTROL else POINTER)
    git('config', 'core.hooksPath', '/dev/null')
    first = merge('Begin')
    apply(file)
    builds = lambda: len(open('builds').readlines()) if os.path.exists('builds') else 0
    until(lambda: stage(first) in ('live', 'failed') or builds() >= 5 or time.sleep(1), 120)
    show('where', first)
    print('it was built', builds(), 'times')
    need(builds(), 'the commit was never built')
    return stage(first) not in ('live', 'failed')


main(scenario)
