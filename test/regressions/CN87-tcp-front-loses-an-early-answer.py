"""A program refuses a large upload with an answer, and closes. Behind the tcp front some clients never get that answer.
Right: all get it, as in the control, whose clients go to $PORT."""
import collections, socket

from harness.builds import service
from harness.rig import CONTROL, PYTHON, apply, main, must_fw, start_fleet, write

PROGRAM = '''
import os, socket
server = socket.create_server(('127.0.0.1', int(os.environ['PORT'])))
while True:
    with server.accept()[0] as c:
        try:
            if first := c.recv(1000): c.sendall(os.environ['PORT'].encode() if first == b'?' else b'refused: too large')
        except OSError: pass
'''


def send(address, data):
    with socket.create_connection(address, 10) as c:
        try:
            c.sendall(data)
        except OSError:
            pass
        try:
            return c.recv(99)
        except OSError as e:
            return repr(e)


def scenario():
    front = start_fleet()[0], 8080
    apply(service(run={'command': f'{PYTHON} app.py', 'listen': ':8080', 'front': 'tcp'}))
    write('out/app.py', PROGRAM)
    must_fw('ship', 'out', '-s', 'web')
    address, upload = ('127.0.0.1', int(send(front, b'?'))) if CONTROL else front, bytes(20_000_000)
    print(answers := collections.Counter(send(address, upload) for _ in range(2000)))
    return len(answers) > 1


main(scenario)
