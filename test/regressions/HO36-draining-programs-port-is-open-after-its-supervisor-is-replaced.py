"""An old program with data is draining when its supervisor is killed. The next supervisor gives up the claim on its $PORT, and another service can connect to it.
Right: the port stays closed to other services until the program has gone."""
import os, signal, time

from harness.hosts import HOST, QUICK, main, ship, small_fleet, supervisor_of
from harness.rig import CONTROL, apply, get, need, web, web_service


def scenario():
    small_fleet()
    web('build', before='signal.signal(signal.SIGTERM, signal.SIG_IGN)', handle='''
        if self.path == "/port": return self.say(200, os.environ["PORT"])
        if self.path.startswith("/connect/"):
            import socket
            return self.say(200, os.strerror(socket.socket().connect_ex(("127.0.0.1", int(self.path[9:])))))''')
    apply(web_service(QUICK, ', data: cache, replace: start-first, drain: 5m'))
    apply(web_service(QUICK).replace('name: web', 'name: other').replace('8080', '9090'))
    ship('other', '1')
    ship('web', '1')
    port = get(HOST, '/port')[1]
    ship('web', '2')
    time.sleep(3)
    connect = lambda: get(HOST, '/connect/' + port, port=9090)[1]
    need(connect() == 'Operation not permitted', 'this host keeps no ports apart')
    if not CONTROL:
        os.kill(supervisor_of('web'), signal.SIGKILL)
    time.sleep(4)
    print('Connecting to the old program:', result := connect())
    return result == 'Success'


main(scenario)
