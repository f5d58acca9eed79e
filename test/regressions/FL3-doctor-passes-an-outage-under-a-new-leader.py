"""A service is down on every host, and then the leader dies. Until the relays have found the next, `doctor` names no PROBLEM, calls "0 of 3 hosts
are present" ok, and exits with 0. It must wait for the reports, or not exit with 0."""
import os, signal

from harness.operations import REGIONS
from harness.pauses import leader, pause, pid_of, resume, web_that_can_fail
from harness.rig import CONTROL, fw, get, main, need, show, start_fleet, until, write


def scenario():
    hosts = start_fleet()
    web_that_can_fail()
    write('down', '')
    need(until(lambda: 'web is down: no host' in fw('status')[1], 40), 'the service did not go down')
    first, relays = leader(), ['relay-' + region for region in REGIONS]
    pause(*relays)  # This only holds open the moment in which they look for the new leader.
    if not CONTROL:
        os.kill(pid_of(first), signal.SIGKILL)
        need(leader() != first, 'the leader did not change')
    code, _ = show('doctor', lines=30)
    resume(*relays)
    need(all(get(host, timeout=1)[0] != 200 for host in hosts), 'the service is not down')
    return code == 0


main(scenario)
