"""A program sends its status and the first part of an answer of known length, and the rest 8 s later. The client gets nothing until then,
not even the status. The control has the tcp front."""
import http.client, time

from harness.builds import WEB, service, ship
from harness.rig import CONTROL, apply, main, start_fleet

SLOW = '''
    if self.path == '/slow':
        self.send_response(200); self.send_header('Content-Length', 8); self.end_headers()
        self.wfile.write(b'half'); time.sleep(8); self.wfile.write(b'rest')
        return
'''


def scenario():
    host = start_fleet()[0]
    apply(service(run=WEB | {'front': 'tcp' if CONTROL else 'http'}))
    ship('1', handle=SLOW)
    client, began = http.client.HTTPConnection(host, 8080, timeout=30), time.time()
    client.request('GET', '/slow')
    print(client.getresponse().status, f'came after {time.time() - began:.1f} s')
    return time.time() - began > 7


main(scenario)
