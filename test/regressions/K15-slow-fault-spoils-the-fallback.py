"""Hosts have given up on a stable build that dies after 12 s. The next commit has the same fault, is watched for only a quarter of the deadline, and succeeds.
Hosts then fall back on a bad build too. They should end on the sound one, as with the long deadline that CONTROL sets."""
import time

from harness.rig import CONTROL, await_live, main, merge, need, show, start_fleet, until, web
from harness.stores import all_serve, served, source_service, status

DIES = 'import threading; threading.Timer(12, os._exit, [1]).start()'


def scenario():
    hosts = start_fleet()
    await_live(source_service(f'rollout: {{waves: [33, 100], bake: 1s, deadline: {"10m" if CONTROL else "24s"}}}'))
    web('src/app', '2', before=DIES)
    await_live(merge('a slow fault'))
    need(all_serve(hosts, '1', 120), 'hosts did not give up')
    time.sleep(3)
    web('src/app', '3', before=DIES)
    commit = merge('unrelated')
    need(until(lambda: (r := status()['rollout'])['release']['commit'] == commit and r.get('ending'), 120) or all_serve(hosts, '1', 1), 'no ending')
    show('history', 'web')
    seen = set()
    sound = until(lambda: seen.add(tuple(text[:1] for text in served(hosts))) or all_serve(hosts, '1', 0.5), 100)
    show('status')
    print('hosts have served', sorted(seen))
    return not sound


main(scenario)
