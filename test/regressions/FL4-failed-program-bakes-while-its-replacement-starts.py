"""A build kills its supervisor a second after it is ready, and takes longer to start than a bake lasts. The host counts the failure, but calls
the failed program healthy while its replacement starts. So the first wave bakes, and every host gets the build. It must reach two at most."""
import os

from harness.rig import CONTROL, apply, main, must_fw, need, show, start_fleet, web, web_service


def scenario():
    hosts = start_fleet(2)
    apply(web_service('rollout: {waves: [16, 100], bake: 3s}', ', user: root').replace('8s', '30s'))
    web('v1')
    must_fw('ship', 'v1', '--service', 'web')
    started = os.path.abspath('started')
    web('v2', '2', before=f'''
        import threading
        print(os.environ["FLEETWAVE_HOST"], file=open({started!r}, "a"), flush=True)
        time.sleep({0 if CONTROL else 6})
        threading.Timer(1.5, os.kill, [os.getppid(), 9]).start()''')
    code, text = show('ship', 'v2', '--service', 'web')
    need(os.path.exists(started), 'the build never started')
    reached = set(open(started).read().split())
    print(f'The build ran on {len(reached)} of {len(hosts)} hosts.')
    return len(reached) > 2


main(scenario)
