"""A file of two services is applied by the last release with a key, and a setting is changed afterwards. After the upgrade the same command is repeated.
Its first service is applied again, and the old setting returns to all hosts. Right: a repeat changes nothing.
Needs RELEASED. The control gives the first order after the upgrade."""

from harness.operations import CONTROLLERS, RELAYS, STORES, expect, monitor, released_fleet, service, settle, ship, start, stop, tell, use
from harness.rig import BINARY, CONTROL, apply, main, must_fw, need, show, until, write


def orders():
    must_fw('apply', 'two.yaml', '--key', 'job-41'), ship('b1')
    apply(service(env='A: new')), expect('b1 A=new')


def scenario():
    released_fleet()
    write('two.yaml', service(env='A: old') + '---\n' + service(name='blog', port=8081))
    if not CONTROL:
        orders()
    for node in CONTROLLERS + STORES + RELAYS:
        stop(node), start(node)
        need(until(lambda: monitor(node)[0] == 200, 60), f'{node} did not return')  # noqa: B023
    use(BINARY)
    if CONTROL:
        orders()
    show('apply', 'two.yaml', '--key', 'job-41'), settle()
    return tell('hosts serve') != ['b1 A=new'] * 3


main(scenario)
