"""The manual says that `[ -f x ] && cp x out` is taken for an `if`. As a build's last line it fails a sound commit that removes x, which is then blamed.
Right: the line acts as an `if`."""
import os

from harness.builds import built_service, fate
from harness.rig import CONTROL, apply, await_live, main, merge, web, write


def scenario():
    line = 'if [ -f banner ]; then cp banner out; fi' if CONTROL else '[ -f banner ] && cp banner out'
    hosts, file = built_service('mkdir out\ncp app.py version out/\n' + line)
    web('src')
    write('src/banner', 'A sale!')
    first = merge('Begin')
    apply(file)
    await_live(first)
    os.remove('src/banner')
    return fate(merge('End the sale')) in ('held', 'failed')


main(scenario)
