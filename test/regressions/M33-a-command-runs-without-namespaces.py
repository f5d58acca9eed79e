"""The controller cannot make namespaces, as in a container. Right: `apply` refuses a comparison's command, a stored one is not run, and both
work under --trust-comparisons. In the control the controller can make them."""
import time

from harness.hosts import QUICK, main, nodes, read, ship, small_fleet, start, stop
from harness.rig import BINARY, CONTROL, apply, fw, need, show, until, web, web_service, write

FILE = web_service('rollout: {waves: [100], bake: 1s, deadline: 20s, compare: [{name: judge, command: [sh, -c, "true"], looks_back: 0s}]}')


def restart(arguments: list[str]) -> None:
    time.sleep(8)  # The stores must be able to vouch for the controller's disk.
    stop('c1')
    start('c1', '--bounding-set=' + ('+' if CONTROL else '-') + 'sys_admin', BINARY, *arguments, binary='setpriv')
    need(until(lambda: '1 of 1 ' in fw('doctor')[1], 60), 'the controller did not come back: ' + read('c1.log')[-500:])


def is_taken(version: str) -> list[bool]:
    write('service.yaml', FILE)
    write('build/version', version)
    return [show(*order)[0] == 0 for order in (('apply', 'service.yaml'), ('ship', 'build', '-s', 'web'))]


def scenario() -> bool:
    small_fleet()
    web('build')
    apply(web_service(QUICK))
    ship('web', '1')
    apply(FILE)
    arguments = list(nodes['c1'][1])
    restart(arguments)
    if is_taken('2') != [CONTROL, CONTROL]:
        return True
    restart([*arguments, '--trust-comparisons'])
    return not all(is_taken('3'))


main(scenario)
