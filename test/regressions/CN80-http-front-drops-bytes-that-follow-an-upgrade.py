"""A client sends the first bytes of its stream right behind its Upgrade request. The http front answers 101, and drops them.
Right: the program gets the whole stream, as in the control, whose client goes to $PORT."""
import socket

from harness.builds import service, ship
from harness.rig import CONTROL, apply, get, main, need, start_fleet

HANDLE = '''
if self.path == "/port": return self.say(200, os.environ["PORT"])
if self.headers["Upgrade"]:
    self.wfile.write(b"HTTP/1.1 101 Switching Protocols\\r\\nConnection: Upgrade\\r\\nUpgrade: lines\\r\\n\\r\\n")
    return self.wfile.write(b"stored: " + self.rfile.readline())
'''


def scenario():
    host = start_fleet()[0]
    apply(service())
    ship('1', handle=HANDLE)
    c = socket.create_connection(('127.0.0.1', int(get(host, '/port')[1])) if CONTROL else (host, 8080), 10)
    c.sendall(b'GET /stream HTTP/1.1\r\nHost: web\r\nConnection: Upgrade\r\nUpgrade: lines\r\n\r\nfirst half, ')
    answer = c.makefile('rb')
    need(b' 101 ' in answer.readline(), 'there was no upgrade')
    while answer.readline().strip():
        pass
    c.sendall(b'second half\n')
    print(line := answer.readline())
    return line != b'stored: first half, second half\n'


main(scenario)
