"""After a release has succeeded, its health path begins to redirect to HTTPS. The program that the rollout started is still judged as a candidate: it is called unhealthy, and stopped.
Right: it serves on, as the manual says, and as it does once it has been restarted."""
import time

from harness.hosts import HOST, QUICK, agent, main, notes, program_log, ship, shut_down_host, small_fleet
from harness.rig import CONTROL, apply, get, need, until, web, web_service, write


def scenario():
    small_fleet()
    flag = notes() + '/https-only'
    web('build', handle=f'''
        if self.path == "/pid": return self.say(200, str(os.getpid()))
        if self.path == "/up" and os.path.exists({flag!r}): return self.say(301, "", Location="https://shop.example.com/up")''')
    apply(web_service(QUICK, ', replace: stop-first'))
    ship('web', '1')
    ship('web', '2')
    time.sleep(3)
    if CONTROL:
        shut_down_host()
        agent()
        need(until(lambda: get(HOST)[1] == '2', 30), 'the host did not return')
    first = get(HOST, '/pid')[1]
    write(flag, '')
    time.sleep(12)
    program_log('web')
    print('The process was', first, 'and is', now := get(HOST, '/pid')[1], '; version', get(HOST)[1])
    return now != first


main(scenario)
