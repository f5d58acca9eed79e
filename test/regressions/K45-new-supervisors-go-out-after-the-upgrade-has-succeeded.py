"""A service is healthy under the supervisor of 0.2.0, and not under the new one. `upgrade` succeeds, and minutes later the new supervisor arrives, with nothing to judge it.
Right: an upgrade that leaves no host healthy does not stand as a success. Needs PREVIOUS, and takes up to seven minutes."""
import time

from harness.hosts import QUICK, main, old_apply, old_fleet, ship, supervisor_of, upgrade_servers
from harness.rig import BINARY, CONTROL, PREVIOUS, need, processes, show, until, web, web_service


def scenario():
    old_fleet()
    web('build', handle='pass' if CONTROL else 'if self.path == "/up": return self.say(301, "", Location="https://shop.example.com/up")')
    old_apply(web_service(QUICK))
    ship('web', '1', cli=PREVIOUS)
    upgrade_servers()
    supervisor = supervisor_of('web')
    code, _ = show('upgrade', BINARY, '--waves', '100', '--bake', '10s', lines=2)
    need(code in (0, 3), 'the upgrade did not end')
    show('status')
    if code == 3:
        return False
    need(until(lambda: supervisor not in processes('serve'), 480), 'the supervisor was not replaced')
    time.sleep(40)
    show('history', 'fleetwave-agent')
    return any(line.startswith('web ') and ' 0/1 ' in line for line in show('status', lines=20)[1].splitlines())


main(scenario)
