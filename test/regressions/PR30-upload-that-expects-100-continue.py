"""A proxy mishandles `Expect: 100-continue`, which curl sends with a large upload. The program refuses one upload at its headers, and accepts another.
Right: behind `front: http` the first gets its 401 without sending the body, and the second gets one 100 and then its 200."""
import re

from harness.builds import WEB, service
from harness.rig import CONTROL, apply, main, must_fw, run, start_fleet, write

PROGRAM = '''
import http.server, os
class H(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def log_message(self, *_): pass
    def say(self, code, text):
        self.send_response(code); self.send_header("Content-Length", len(text)); self.end_headers(); self.wfile.write(text.encode())
    def handle_expect_100(self):
        if self.path == "/open": return super().handle_expect_100()
        self.close_connection = True; self.say(401, "sign in")
    def do_GET(self): self.say(200, "up")
    def do_PUT(self): self.say(200, str(len(self.rfile.read(int(self.headers["Content-Length"])))))
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), H).serve_forever()
'''


def scenario():
    host = start_fleet()[0]
    write('v1/app.py', PROGRAM), write('upload', 'x' * (30 << 20))
    apply(service(run=WEB | ({'front': 'tcp'} if CONTROL else {}))), must_fw('ship', 'v1', '-s', 'web')
    put = lambda path: run('curl', '-sS', '-T', 'upload', '--expect100-timeout', '5', '-D', '-', '-w', ' sent %{size_upload}', f'http://{host}:8080{path}')[1]
    refused, accepted = [put('/closed') for _ in range(30)], put('/open')
    outcomes = [(re.findall(r'HTTP/1.1 (\d+)', text), text.rsplit(' ', 1)[1] != '0') for text in refused]
    print('statuses, and whether a body was sent:', {repr(one): outcomes.count(one) for one in outcomes}, re.findall(r'HTTP/1.1 (\d+)', accepted))
    return any(one != (['401'], False) for one in outcomes) or re.findall(r'HTTP/1.1 (\d+)', accepted) != ['100', '200']


main(scenario)
