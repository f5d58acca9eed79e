"""--data is emptied under a running agent, and the host recovers. Its programs now go by different tables of ports, so one service can connect past another's front.
Right: the connection is refused, as it was before."""
import time

from harness.hosts import HOST, QUICK, main, ship, small_fleet
from harness.rig import CONTROL, apply, get, need, run, show, web, web_service


def scenario():
    small_fleet()
    web('build', handle='''
        if self.path == "/port": return self.say(200, os.environ["PORT"])
        if self.path.startswith("/connect/"):
            import socket
            return self.say(200, os.strerror(socket.socket().connect_ex(("127.0.0.1", int(self.path[9:])))))''')
    apply(web_service(QUICK))
    apply(web_service(QUICK).replace('name: web', 'name: other').replace('8080', '9090'))
    ship('web', 'web')
    ship('other', '1')
    connect = lambda: get(HOST, '/connect/' + get(HOST, '/port')[1], port=9090)[1]
    need(connect() == 'Operation not permitted', 'this host keeps no ports apart')
    if not CONTROL:
        run('find', 'h1/data/', '-mindepth', '1', '-delete')
    time.sleep(17)
    ship('other', '2')
    time.sleep(10)
    print('Connecting to the $PORT of web:', result := connect())
    show('doctor')
    return result == 'Success'


main(scenario)
