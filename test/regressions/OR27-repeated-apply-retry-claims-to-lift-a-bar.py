"""A repeated `apply --retry --key K` says "Lifted the bars" on a build that was barred after the first order. The build stays barred.
Right: the first answer, that no bar was lifted."""
from harness.orders import service, ship
from harness.rig import CONTROL, apply, main, must_fw, need, show, start_fleet, write


def scenario():
    start_fleet()
    write('job.yaml', service(', env: {POOL: a}'))
    order = 'apply', 'job.yaml', '--retry', '--key'
    need(show(*order, 'job')[0] == 0, 'the first order failed')
    ship(1), apply(service(', env: {POOL: b}'), '--hold')
    build = ship(2)['release']['build']
    must_fw('rollback', 'web')
    code, text = show(*order, 'another' if CONTROL else 'job')
    claims = code == 0 and 'Lifted' in text and build[:12] in text
    return claims and 'barred' in show('ship', '--build', build, '-s', 'web')[1]


main(scenario)
