"""A sound program with data finishes its connections when signalled, and one client keeps a stream open. Nothing closes it, so under stop-first the host serves nobody.
Right: a stream has one drain (30 s), as the manual says, and is then closed."""
import socket

from harness.hosts import HOST, QUICK, main, ship, small_fleet
from harness.rig import CONTROL, apply, get, need, show, until, web_service, write


def scenario():
    small_fleet()
    write('build/app.py', '''
        import http.server, os, signal, socketserver, threading, time
        class H(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_): pass
            def do_GET(self):
                self.send_response(200); self.end_headers()
                while self.path == '/events':
                    self.wfile.write(b'data: tick\\n\\n'); time.sleep(0.5)
                self.wfile.write(open('version', 'rb').read())
        server = socketserver.ThreadingTCPServer(('127.0.0.1', int(os.environ['PORT'])), H)
        signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=server.shutdown).start())
        server.serve_forever()
        server.server_close()  # This waits for the requests that are under way.
        ''')
    apply(web_service(QUICK, ', data: files, replace: stop-first'))
    ship('web', '1')
    if not CONTROL:
        stream = socket.create_connection((HOST, 8080))
        stream.sendall(b'GET /events HTTP/1.1\r\nHost: web\r\n\r\n')
        need(b'200' in stream.recv(999), 'no stream began')
    ship('web', '2', '--detach')
    served = until(lambda: get(HOST)[1] == '2', 65)
    print('Version 2 serves within 65 s:', bool(served), '; a new client gets', get(HOST)[:2])
    show('status')
    return not served


main(scenario)
