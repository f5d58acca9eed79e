"""A service behind the tcp front has drain: 10m, and each of its programs keeps one client. The sixth ship finds no room, and is rolled back.
Right: it waits, as the manual says, and succeeds when the clients leave after 200 s. In the control they leave at once."""
import socket, time

from harness.hosts import GRACEFUL, HOST, QUICK, background, main, ship, site, small_fleet
from harness.rig import CONTROL, apply, fw, show, web_service, write


def scenario():
    small_fleet()
    site(GRACEFUL)
    apply(web_service(QUICK, ', drain: 10m, front: tcp'))
    clients = []
    for version in '12345':
        ship('web', version)
        clients.append(socket.create_connection((HOST, 8080)))
    background(lambda: time.sleep(0 if CONTROL else 200) or [client.close() for client in clients])
    write('build/version', '6')
    began = time.time()
    code, text = fw('ship', 'build', '-s', 'web', timeout=400)
    print(f'After {time.time() - began:.0f} s, exit {code}:', text[-700:])
    show('status')
    return code != 0


main(scenario)
