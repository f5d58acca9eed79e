"""A receiver is down for 2,000 rollouts. Its oldest webhook then comes with nothing but its type. Right: it names its rollout, or counts as dropped.
CASE=key repeats that rollout's `ship --key` instead, which must get its first answer or a clear refusal. The control has 50 rollouts."""
import json, os

from harness.builds import service, ship
from harness.connectors import Receiver, call, connection
from harness.rig import CASE, CONTROL, apply, main, need, processes, show, start_fleet, until


def scenario():
    receiver = Receiver()
    receiver.up = False
    start_fleet()
    apply(service(notify=[receiver.url], rollout={'waves': [100], 'bake': '10m'}))
    first = ship('1', '--detach', '--key', 'job-1')
    for pid in processes('relay'):  # This only saves time: no rollout then waits for permits to run out.
        os.kill(pid, 9)
    link = connection()
    for i in range(50 if CONTROL else 2010):
        code, answer = call('Control/StartRollout', {'key': f'again-{i}', 'service': 'web', 'build': first['release']['build']}, over=link)
        need(code == 200, answer)
    if CASE:
        return all([show('ship', 'out', '-s', 'web', '--detach', '--key', 'job-1')[0] == 5 for _ in range(2)])
    receiver.up = True
    need(until(lambda: receiver.taken, 80), 'no webhook came')
    for name, body in receiver.tried[0], receiver.taken[0]:
        print(name, json.dumps(body)[:120])
    return any(body['type'].startswith('rollout.') and 'rollout' not in body for _, body in list(receiver.taken))


main(scenario)
