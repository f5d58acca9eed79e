"""The two stores cannot reach each other, and all else works. A merged commit never becomes ready, though its builder reaches both stores, and `doctor` finds nothing.
The publisher should offer the build to the second region too."""
from harness.rig import CONTROL, await_live, main, merge, show, start_fleet, web
from harness.stores import Node, STORES, all_serve, firewall, source_service


def scenario():
    hosts = start_fleet()
    for group, name in enumerate(STORES, 4300):
        Node(name).stop().start(group=group).await_up()
    await_live(source_service())
    if not CONTROL:
        firewall('meta skgid 4300 ip daddr 127.74.0.9 tcp dport 7400 drop', 'meta skgid 4301 ip daddr 127.74.0.8 tcp dport 7400 drop')
    web('src/app', '2')
    commit = merge('two')
    arrived = all_serve(hosts, '2', 100)
    show('status'), show('where', commit), show('doctor', lines=20)
    print('whole builds:', {name: Node(name).whole() for name in STORES})
    return not arrived


main(scenario)
