"""One operator adds `approval: true` to a stage. Another applies an older copy with a new `soak`. The approval is gone, and the next build goes everywhere.
Right: the older copy is refused without --take-back. CASE=health does the same within `run.health`."""
from harness.orders import operator, served, service, ship, stored
from harness.rig import CASE, CONTROL, apply, main, show, start_fleet, until, write


def file(first='', second='', more=''):
    if CASE == 'health':
        return service(more=more).replace('http: /up', 'http: /up' + (first and ', failures: 9') + (second and ', timeout: 3s'))
    return service(more=more + f'stages: [{{name: first, hosts: {{region: us-east}}}}, {{name: rest{first}{second}}}]\n')


def scenario():
    hosts = start_fleet()
    other = operator('second')
    apply(file(), *other)
    apply(file(first=', approval: true'))
    write('older.yaml', file(more='hosts: {rack: rack-1}\n') if CONTROL else file(second=', soak: 1s'))
    show('apply', 'older.yaml', *other)
    if CASE == 'health':
        return stored()['run']['health']['failures'] != 9
    ship(1)
    until(lambda: '1' in served(hosts[1:]), 10)
    print('with no approval, hosts serve', served(hosts))
    return '1' in served(hosts[1:])


main(scenario)
