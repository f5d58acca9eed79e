"""A service is down, a follower is frozen, and the leader dies while `doctor` runs. `doctor` names no PROBLEM, and exits with 0.
It must not exit with 0 when it could not read the services' status."""
import os, signal, time

from harness.operations import CONTROLLERS
from harness.pauses import begin, leader, pause, pid_of, resume, web_that_can_fail
from harness.rig import CONTROL, fw, get, main, need, run, start_fleet, until, write


def scenario():
    hosts = start_fleet()
    web_that_can_fail()
    write('down', '')
    need(until(lambda: 'web is down: no host' in fw('status')[1], 40), 'the service did not go down')
    first = leader()
    follower = next(c for c in CONTROLLERS if c != first)
    pause(follower)
    doctor = begin('doctor')  # It waits 1.5 s for the frozen follower, and only then asks for the status.
    need(until(lambda: 'socket' in run('ls', '-l', f'/proc/{doctor.pid}/fd')[1], 20), 'doctor did not connect')
    time.sleep(0.6)
    if not CONTROL:
        os.kill(pid_of(first), signal.SIGKILL)
    text = doctor.communicate()[0]
    print(f'$ fleetwave doctor    [exit {doctor.returncode}]\n{text}')
    resume(follower)
    need(all(get(host, timeout=1)[0] != 200 for host in hosts), 'the service is not down')
    return doctor.returncode == 0


main(scenario)
