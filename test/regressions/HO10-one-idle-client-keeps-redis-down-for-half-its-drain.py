"""Redis has stop-first and drain: 30m, to be safe. With one idle connection a rollback takes it out of service, and sends its signal only 15 minutes later.
Right: idle clients delay the signal only briefly, so new clients are served and the host is back within the rollback's deadline."""
import socket, subprocess, time

from harness.hosts import HOST, ask, main, program_log, read, redis_service, redis_with_a_write, ship, small_fleet
from harness.rig import BINARY, CONTROL, need, show, until


def scenario():
    small_fleet()
    redis_with_a_write(redis_service(run_more=', drain: 30m').replace('bake: 0s', 'bake: 0s, rollback_deadline: 40s'))
    ship('db', '2')
    pooled = None if CONTROL else socket.create_connection((HOST, 6379))  # noqa: F841
    subprocess.Popen([BINARY, 'rollback', 'db', '--reason', 'test'])
    need(until(lambda: read('h1.log').count('stop build') >= 2, 30), 'the rollback did not reach the host')
    time.sleep(1)
    back = until(lambda: ask('PING'), 50)
    print('A new client is answered within 50 s:', bool(back))
    show('status')
    program_log('db', 3)
    return not back


main(scenario)
