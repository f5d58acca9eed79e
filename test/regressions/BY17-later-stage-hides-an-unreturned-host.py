"""A rollout in a later stage is aborted while one host is silent and serves its build. `status` does not say that the build may still be serving there.
It should, as it does for the first stage, which CONTROL plays."""
import signal, time

from harness.rig import CONTROL, apply, main, must_fw, need, show, start_fleet, until, web_service
from harness.stores import Node, QUICK, all_serve, running, served, ship, status


def scenario():
    hosts = start_fleet()
    order = ['eu-west', 'us-east, ap-south'][::1 if CONTROL else -1]
    stages = f'stages: [{{name: first, hosts: {{region: [{order[0]}]}}}}, {{name: rest}}]\n'
    apply(web_service(stages + QUICK))
    ship('1')
    need(all_serve(hosts, '1', 30) and until(lambda: not running(), 20), 'version 1 did not ship')
    apply(web_service(stages + 'rollout: {waves: [100], bake: 8s}'))
    ship('2', '--detach')
    need(all_serve(hosts[1:2], '2', 60), 'version 2 did not start')
    Node('eu-west-1').stop(signal.SIGKILL)
    must_fw('abort', 'web', '--reason', 'bad')
    time.sleep(20)
    text = ' '.join(show('status')[1].split())
    print('hosts serve', served(hosts), 'and unreturned is', status().get('unreturned'))
    need(served(hosts)[1] == '2', 'the silent host went back')
    return not status().get('unreturned') and 'may still' not in text


main(scenario)
