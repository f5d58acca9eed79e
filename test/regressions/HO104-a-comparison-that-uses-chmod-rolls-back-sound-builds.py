"""The controller has a user of its own, as in the package. A comparison's command writes a helper to $TMPDIR, makes it executable and runs
it. CASE=key: it makes a key private for OpenSSH. `chmod` reports success and does nothing, and a sound build is rolled back.
Right: it ships, as in the control, which needs no `chmod`."""
import json, shutil, time

from harness.hosts import QUICK, main, nodes, notes, read, ship, small_fleet, start, stop
from harness.rig import BINARY, CASE, CONTROL, apply, fw, must, need, show, until, web, web_service, write


def scenario():
    small_fleet()
    web('build')
    apply(web_service(QUICK))
    ship('web', '1')
    time.sleep(8)  # The stores must be able to vouch for the controller's disk.
    stop('c1')
    shutil.copy(BINARY, 'fleetwave')
    must('chown', '-R', '4321', 'keys/c1', 'data/c1'), must('chmod', 'a+x', 'keys', 'data')
    start('c1', '--reuid=4321', '--regid=4321', '--clear-groups', './fleetwave', *nodes['c1'][1], binary='setpriv', TMPDIR=notes())
    need(until(lambda: '1 of 1 ' in fw('doctor')[1], 60), 'the controller did not come back: ' + read('c1.log')[-500:])
    text = 'echo "exit 0" > judge && ' + ('sh judge' if CONTROL else 'chmod +x judge && ./judge')
    if CASE == 'key' and not CONTROL:
        text = 'echo secret > key && chmod 600 key && test $(stat -c %a key) = 600'
    command = json.dumps(['sh', '-c', f'cd "$TMPDIR" && {text} || exit 1'])
    apply(web_service(f'rollout: {{waves: [100], bake: 5s, deadline: 90s, compare: [{{name: judge, command: {command}, looks_back: 0s}}]}}'))
    write('build/version', '2')
    code = show('ship', 'build', '-s', 'web')[0]
    need(code in (0, 3), 'the rollout did not end')
    return code == 3


main(scenario)
