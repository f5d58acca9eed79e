"""A build's last line is `tee >(gzip >out/data.gz)`. The builder kills gzip when the script ends, and ships what it had written.
Right: the file is whole, or the build fails, as `ship` does for a file that is being written. The control waits for gzip."""
import glob, os

from harness.builds import built_service, fate, try_apply
from harness.rig import CONTROL, main, merge, need, run, web, write

BUILD = 'mkdir out\ncp app.py version out\ntee >(./compress >out/data.gz) <data >out/data\n' + ('wait $!' if CONTROL else '')


def scenario():
    file = built_service(BUILD)[1]
    web('src')
    write('src/data', os.urandom(10000).hex())
    write('src/compress', '#!/bin/sh\nsleep 1\nexec gzip\n', 0o755)  # It stands for one that is slow, such as xz or brotli.
    commit = merge('Begin')
    if not try_apply(file):
        return False
    need(fate(commit) in ('live', 'failed', 'held'), 'the commit was not judged')
    print('gzip -t on the hosts:', tests := [run('gzip', '-t', stdin=open(path)) for path in glob.glob('fleet/data/*-1/builds/*/tree/data.gz')])
    return any(code for code, _ in tests)


main(scenario)
