"""A local image's configuration is not checked against its digest, so one with a flipped bit ships and runs.
Right: it is refused."""
import os

from harness.builds import service
from harness.images import image, shell_layer
from harness.rig import CONTROL, apply, fw, main, need, show, start_fleet, until


def scenario():
    start_fleet()
    apply(service(run={'runtime': 'container', 'drain': '1s'}))
    image('layout', [shell_layer()], {'Env': ['PRICE=10'], 'Cmd': ['/bin/sh', '-c', 'echo "the price is $PRICE"; exec /bin/sleep 600']})
    for name in [] if CONTROL else os.listdir('layout/blobs/sha256'):
        data = open(path := f'layout/blobs/sha256/{name}', 'rb').read()
        open(path, 'wb').write(data.replace(b'PRICE=10', b'PRICE=90'))
    if show('ship', '--image', os.path.abspath('layout'), '-s', 'web')[0]:
        return False
    need(until(lambda: 'the price is' in fw('logs', 'program', 'web')[1], 10), 'the program printed nothing')
    return 'the price is 90' in show('logs', 'program', 'web')[1]


main(scenario)
