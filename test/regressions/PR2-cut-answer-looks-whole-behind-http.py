"""A program aborts a chunked answer half way. Right: the client can tell that the answer is cut, also one that speaks HTTP/1.0, as nginx does by default."""
from harness.fronts import exchange, ship_raw
from harness.rig import CONTROL, main, need

def scenario():
    host = ship_raw('''
        if c.recv(65536):
            c.sendall(b"HTTP/1.1 200 OK\\r\\nTransfer-Encoding: chunked\\r\\n\\r\\n4\\r\\nhalf\\r\\n"); time.sleep(0.5)
            c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        c.close()''', 'http')
    got, orderly = exchange(host, b'GET / HTTP/1.%d\r\nHost: x\r\nConnection: close\r\n\r\n' % CONTROL)
    print(got, 'ended in order' if orderly else 'was reset')
    need(b'half' in got, 'no answer')
    return orderly and (b'chunked' not in got or got.endswith(b'0\r\n\r\n'))

main(scenario)
