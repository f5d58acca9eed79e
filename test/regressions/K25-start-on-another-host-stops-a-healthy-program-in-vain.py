"""Each region has its own database, and build 2 has migrated one. After a rollback, build 1 starts in another region, so that host stops its healthy program and serves nothing.
Right: the host goes on serving one build or the other."""
import os, time

from harness.orders import served, service, ship
from harness.rig import CONTROL, apply, main, need, show, start_fleet, until, web_service


def scenario():
    hosts = start_fleet()
    os.mkdir('databases'), os.chmod('databases', 0o777)
    mark = f'{os.path.abspath("databases")!r} + "/migrated-" + os.environ["FLEETWAVE_REGION"]'
    apply(service())
    ship(1, before=f'if os.path.exists({mark}): sys.exit("unknown schema")')
    apply(web_service('rollout: {waves: [10, 100], bake: 2m}'))
    ship(2, '--detach', before='' if CONTROL else f'open({mark}, "w").close()')
    need(until(lambda: sorted(served(hosts), key=str) == ['1', '1', '2'], 30), 'the first wave did not switch')
    time.sleep(3)
    need(show('rollback', 'web')[0] == 0, 'the rollback failed')
    until(lambda: None in (now := served(hosts)) or now == ['1'] * 3, 60)
    well = until(lambda: None not in served(hosts), 30)
    print('hosts serve', served(hosts))
    show('status', 'web')
    return not well


main(scenario)
