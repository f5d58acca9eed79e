"""A program resets an upgraded connection in the middle of a stream, and the http front gives the client an orderly end. The control uses the tcp front.
Right: a client never takes a cut answer for a whole one."""
import socket

from harness.hosts import HOST, QUICK, main, ship, small_fleet
from harness.rig import CONTROL, apply, web, web_service


def scenario():
    small_fleet()
    web('build', handle=r'''
        if self.path == '/stream':
            import socket, struct
            self.wfile.write(b'HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: tcp\r\n\r\nfirst half'); time.sleep(0.5)
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)); os._exit(1)''')
    apply(web_service(QUICK, ', front: tcp' if CONTROL else ''))
    ship('web', '1')
    client = socket.create_connection((HOST, 8080), 10)
    client.sendall(b'GET /stream HTTP/1.1\r\nHost: web\r\nConnection: Upgrade\r\nUpgrade: tcp\r\n\r\n')
    try:
        print('An orderly end after', answer := client.makefile('rb').read())
        return answer.endswith(b'first half')
    except ConnectionResetError:
        return False


main(scenario)
