"""The manual gives a store "room for the builds, or a bucket". With a bucket it still keeps every build on its own disk, and stops when that is full.
Builds should go on shipping."""
from harness.rig import CONTROL, apply, main, show, start_fleet, web_service
from harness.stores import Node, STORES, bucket, build


def scenario():
    start_fleet()
    for i, name in enumerate(STORES):
        Node(name).stop().new_disk(400 if CONTROL else 70).start(*bucket(name, 9000 + 2 * i)[0]).await_up()
    apply(web_service('rollout: {waves: [100], bake: 1s, deadline: 30s}'))
    for version in '1234':
        build(version, 20)
        if show('ship', '-s', 'web', 'v' + version, lines=3)[0]:
            print(Node('store-us-east').tail(2))
            return True


main(scenario)
