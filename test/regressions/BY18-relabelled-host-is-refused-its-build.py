"""A host is relabelled while its agent is down. It links to its peers with the old certificate, renews it, and is refused its new service's build on those links for good.
It should get the build and serve it."""
import time

from harness.rig import CONTROL, apply, main, must_fw, show, start_fleet, web_service, write
from harness.stores import Node, QUICK, all_serve, ship


def scenario():
    hosts = start_fleet()
    must_fw('hosts', 'label', 'us-east-1', '--set', 'role=web')
    write('base/x', 'x')
    apply(f'name: base\nrun: {{command: /bin/sleep 999}}\n{QUICK}'), must_fw('ship', '-s', 'base', 'base')
    apply(web_service('hosts: {role: web}\n' + QUICK)), ship('1')
    for name, address in zip(('eu-west-1', 'ap-south-1'), hosts[1:]):  # noqa: B905
        agent = Node(name) if CONTROL else Node(name).stop()
        must_fw('hosts', 'label', name, '--set', 'role=web')
        time.sleep(2)
        CONTROL or agent.start()
        if not all_serve([address], '1', 60):
            show('hosts'), print(agent.tail(8))
            return True


main(scenario)
