"""Two services' names lead to the same block of ids, as some two of 30 do in one fleet of six. The first is deleted. The host's --identity and --data are emptied, and it enrols again.
The second service now gets the first one's user and home, and not its own. Right: it gets its own. The control's names do not collide."""
import hashlib, time

from harness.operations import AGENTS, enrol, fleet, lacks, ledger, lose, put, service, ship, shut_down, start
from harness.rig import CONTROL, apply, main, must_fw, with_home


def block(name):
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:4], 'big') % 2200


def scenario():
    with_home('data')
    other = next(name for i in range(10**6) if (block(name := f'db{i}') == block('web')) != CONTROL)
    host = AGENTS[0]
    fleet(), apply(service(name=other, port=8081)), ship('d1', name=other, handle=ledger('HOME')), put('theirs', port=8081)
    apply(service()), ship('b1', handle=ledger('HOME')), put('ours'), time.sleep(2), must_fw('delete', other, '--reason', 'gone')
    shut_down(host), lose(host), enrol(host, '--any-host'), start(host)
    return lacks('ours', 'web has')


main(scenario)
