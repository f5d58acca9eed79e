"""The JSON API drops a value that it does not know. With "replace": "stop-first", as the manual spells it, old and new run side by side, and confirmed writes are lost.
Right: the request is refused, or it means stop-first."""
import subprocess, time

from harness.builds import ship
from harness.connectors import call
from harness.rig import BINARY, CONTROL, PYTHON, get, main, need, start_fleet, web

LOAD = '''
path = os.environ["HOME"] + "/orders"
orders = open(path).read().split() if os.path.exists(path) else []
time.sleep(1)  # It warms up.
'''
HANDLE = '''
if self.path.startswith("/add/"):
    orders.append(self.path[5:])
    with open(path + ".new", "w") as f: f.write(" ".join(orders)); f.flush(); os.fsync(f.fileno())
    os.rename(path + ".new", path)
if self.path == "/orders": return self.say(200, " ".join(orders))
'''


def scenario():
    host = start_fleet()[0]
    run = {'command': [PYTHON, 'app.py'], 'listen': ':8080', 'health': {'httpPath': '/up'}, 'replace': 'REPLACE_STOP_FIRST' if CONTROL else 'stop-first'}
    print(answer := call('Control/ApplyService', {'service': {'name': 'web', 'run': run, 'policy': {'wavesPercent': [100], 'bakeMs': 500}}}))
    if answer[0] != 200:
        return False
    ship('1', before=LOAD, handle=HANDLE)
    web('out', '2', HANDLE, LOAD)
    shipping, confirmed, n = subprocess.Popen([BINARY, 'ship', 'out', '-s', 'web']), set(), 0
    while shipping.poll() is None:
        if get(host, f'/add/{(n := n + 1)}', timeout=30)[0] == 200:
            confirmed.add(str(n))
        time.sleep(0.05)
    need(shipping.returncode == 0, 'the rollout failed')
    lost = confirmed - set(get(host, '/orders')[1].split())
    print(f'{len(lost)} of {len(confirmed)} confirmed writes are lost')
    return bool(lost)


main(scenario)
