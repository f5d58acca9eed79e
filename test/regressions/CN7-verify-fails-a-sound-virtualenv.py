"""The builder edits a virtualenv's scripts before `verify`, so the manual's `sha256sum -c out.sums` fails every sound commit.
Right: verify sees what the build left, and the commit goes live."""
from harness.builds import built_service, fate
from harness.rig import CONTROL, PYTHON, apply, main, merge, need, web


def scenario():
    hosts, file = built_service(f'''
        mkdir out
        cp app.py version out/
        {"" if CONTROL else PYTHON + " -m venv --without-pip out/venv"}
        find out -type f -exec sha256sum {{}} + >out.sums''', verify='sha256sum -c --quiet out.sums')
    web('src')
    first = merge('Begin')
    apply(file)
    ended = fate(first)
    need(ended in ('live', 'failed'), 'the commit was not judged')
    return ended == 'failed'


main(scenario)
