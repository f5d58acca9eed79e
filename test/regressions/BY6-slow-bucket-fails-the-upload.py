"""A bucket that needs over a few minutes for a build makes `ship` give up ("it has stored nothing") and abort, although bytes flow all the time.
The upload should go on while the bucket makes progress."""
from harness.rig import CONTROL, apply, main, start_fleet, web_service
from harness.stores import Node, QUICK, STORES, background, bucket, build, finish


def scenario():
    hosts, lines = start_fleet(), []  # noqa: F841
    for i, name in enumerate(STORES):
        flags, line = bucket(name, 9000 + 2 * i)
        Node(name).stop().start(*flags).await_up()
        lines.append(line)
    apply(web_service(QUICK))
    build('1', 250)
    for line in lines:
        line.rate = 0 if CONTROL else 1 << 20  # 250 s, as for 10 GB at 40 MB/s.
    code = finish(background('ship', '-s', 'web', 'v1'), 500)
    print('MB that the buckets have taken:', [line.moved[0] >> 20 for line in lines])
    return code != 0


main(scenario)
