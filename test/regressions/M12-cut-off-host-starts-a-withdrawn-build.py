"""A host is cut off, its build is withdrawn, and it reboots. It starts the withdrawn build again.
Once a rollback is committed, no host should start the bad build."""
import time

from harness.rig import CONTROL, apply, get, main, must_fw, need, start_fleet, until, web_service
from harness.stores import Node, QUICK, all_serve, firewall, served, ship


def scenario():
    hosts = start_fleet()
    host = Node('eu-west-1')
    apply(web_service(QUICK))
    ship('1'), ship('2'), time.sleep(2)
    host.power_off()
    need(until(lambda: get(hosts[1])[0] == 0, 5), 'the program survived')
    must_fw('rollback', 'web', '--reason', 'bad')
    need(all_serve(hosts[::2], '1', 30), 'the others did not go back')
    if not CONTROL:
        firewall('meta skgid 4300 tcp dport 7400 drop', f'ip daddr {hosts[1]} tcp dport 7400 drop')
    host.start(group=4300)
    until(lambda: get(hosts[1])[0] == 200, 60)
    print('hosts serve', served(hosts), '\n' + host.tail())
    return get(hosts[1])[1] == '2'


main(scenario)
