"""An image with a USER writes its log to /dev/stdout, as those of nginx, Apache and PHP do. It gets "Permission denied", and is rolled back.
The control is the same image as root."""
from harness.builds import service
from harness.images import image, shell_layer
from harness.rig import CONTROL, apply, main, need, show, start_fleet

COMMAND = ['/bin/sh', '-ec', 'echo started >/dev/stdout; exec sleep 999']


def scenario():
    start_fleet()
    image('image', [shell_layer()], {'User': '0' if CONTROL else '101:101', 'Cmd': COMMAND})
    apply(service(run={'runtime': 'container'}))
    code = show('ship', '--image', './image', '-s', 'web', lines=3)[0]
    denied = 'Permission denied' in show('logs', 'program', 'web', lines=4)[1]
    need(code == 0 or denied, 'the rollout failed for another reason')
    return denied


main(scenario)
