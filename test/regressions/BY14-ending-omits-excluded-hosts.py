"""With two of three hosts dead and excluded, the ending says "1 of 1 hosts", and neither `ship`, `show` nor its JSON names the other two.
The ending should name them, and give the share with them counted."""
import json

from harness.rig import CONTROL, apply, main, must_fw, show, start_fleet, web_service
from harness.stores import Node, QUICK, ask, served, ship, status


def scenario():
    hosts = start_fleet()
    apply(web_service(QUICK))
    ship('1')
    out = [] if CONTROL else ['eu-west-1', 'ap-south-1']
    for name in out:
        Node(name).stop()
        must_fw('hosts', 'exclude', name, '--reason', 'being repaired', '--yes')
    print(ship('2'))
    rollout = status()['rollout']['id']
    record = show('show', rollout, lines=30)[1] + json.dumps(ask('show', rollout))
    print('hosts serve', served(hosts))
    return any(name not in record for name in out)


main(scenario)
