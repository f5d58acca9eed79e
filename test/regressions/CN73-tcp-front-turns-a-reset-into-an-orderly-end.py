"""A client breaks off its upload with a reset, while the program's own bytes are still on their way to it. Behind the tcp front the program sees an orderly
end and no error, so it takes the part for the whole. Right: it sees the reset, as in the control, whose clients go to $PORT.
CASE=download swaps the two: the program breaks off during an upload, and the client takes its cut answer for whole."""
import socket, time

from harness.builds import service
from harness.rig import CASE, CONTROL, PYTHON, apply, main, must_fw, start_fleet, write

ROLES = '''
import os, socket, struct, threading, time
def break_off(c):
    c.sendall(b'a part')
    time.sleep(0.15)
    c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
    c.close()
def receive(c):
    """Sends as much as the connection takes, and reads to the end. Returns whether no call has failed."""
    with c:
        try:
            c.settimeout(0.05)
            try: c.sendall(bytes(20_000_000))
            except TimeoutError: pass
            c.settimeout(10)
            while c.recv(99): pass
        except OSError:
            return False
    return True
'''
PROGRAM = ROLES + '''
whole = []
def serve(c):
    kind = c.recv(1)
    if kind == b'?': c.sendall(b'%s %d' % (os.environ['PORT'].encode(), sum(whole))); c.close()
    elif kind == b'U': whole.append(receive(c))
    elif kind == b'D': break_off(c)
server = socket.create_server(('127.0.0.1', int(os.environ['PORT'])))
while True: threading.Thread(target=serve, args=(server.accept()[0],), daemon=True).start()
'''
roles = {}
exec(ROLES, roles)
break_off, receive = roles['break_off'], roles['receive']
TRIES = 100


def scenario():
    front = start_fleet()[0], 8080
    apply(service(run={'command': f'{PYTHON} app.py', 'listen': ':8080', 'front': 'tcp'}))
    write('out/app.py', PROGRAM)
    must_fw('ship', 'out', '-s', 'web')

    def connect(address, kind):
        c = socket.create_connection(address, 10)
        c.sendall(kind)
        return c
    ask = lambda: [int(word) for word in connect(front, b'?').recv(99).split()]
    address = ('127.0.0.1', ask()[0]) if CONTROL else front
    whole = sum(bool(receive(connect(address, b'D')) if CASE else break_off(connect(address, b'U'))) for _ in range(TRIES))
    time.sleep(1)
    whole += ask()[1]
    print(f'{whole} of {TRIES} streams that were reset ended in order for their receiver')
    return whole > 0


main(scenario)
