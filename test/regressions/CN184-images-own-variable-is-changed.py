"""An image has `ENV TEMPLATE='listen $PORT'`, for its entry point to fill in or to leave. Its program gets the text with a number in place of that,
although the file's own variables need braces. The control has `$SOCKET`."""
from harness.builds import service
from harness.images import image, shell_layer
from harness.rig import CONTROL, apply, fw, main, need, show, start_fleet, until

TEXT = 'listen $SOCKET' if CONTROL else 'listen $PORT'


def scenario():
    start_fleet()
    image('image', [shell_layer()], {'Env': ['TEMPLATE=' + TEXT], 'Cmd': ['/bin/sh', '-c', 'echo "got $TEMPLATE"; exec sleep 999']})
    apply(service(run={'runtime': 'container', 'listen': ':8080', 'health': {'command': ['/bin/sleep', '0']}}))
    fw('ship', '--image', './image', '-s', 'web', '--detach')
    need(until(lambda: 'got listen' in fw('logs', 'program', 'web')[1], 40), 'the program did not start')
    return 'got ' + TEXT not in show('logs', 'program', 'web', lines=4)[1]


main(scenario)
