"""A worker has its metrics on a named port, whose front is tcp by default, and finishes its job when it is signalled. Prometheus keeps its
connection alive, so for the whole bake it scrapes the old program. A build whose error ratio is 1 succeeds on a limit of 0.1.
Right: no wave passes on the old program's figures. In the control the port has `front: http`."""
import json
import subprocess

from harness.clients import figure
from harness.outside import NAMES
from harness.rig import CONTROL, PYTHON, apply, main, must_fw, need, show, start_fleet, until, write

WORKER = '''
    import http.server, os, signal, threading, time
    class H(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        def log_message(self, *_): pass
        def do_GET(self):
            text = b"error_ratio %d\\n"
            self.send_response(200); self.send_header("Content-Type", "text/plain"); self.send_header("Content-Length", len(text))
            self.end_headers(); self.wfile.write(text)
    for port in "PORT", "PORT_METRICS":
        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ[port])), H).serve_forever, daemon=True).start()
    signal.signal(15, lambda *_: (time.sleep(25), os._exit(0)))  # It finishes its job, within the default drain.
    while True: time.sleep(1)
'''


def scenario():
    hosts = start_fleet()
    write('v1/app.py', WORKER % 0), write('v2/app.py', WORKER % 1)
    port = {'listen': ':9100'} | ({'front': 'http'} if CONTROL else {})
    file = {'name': 'web', 'run': {'command': [PYTHON, 'app.py'], 'listen': ':8080', 'health': {'http': '/'}, 'ports': {'metrics': port}},
            'rollout': {'waves': [100], 'bake': '0s'}}
    apply(json.dumps(file)), must_fw('ship', 'v1', '-s', 'web')
    targets = [{'targets': [f'{address}:9100'], 'labels': {'host': name}} for address, name in zip(hosts, NAMES, strict=True)]
    write('prometheus.yml', json.dumps({'global': {'scrape_interval': '1s'}, 'scrape_configs': [{'job_name': 'web', 'static_configs': targets}]}))
    subprocess.Popen(['prometheus', '--config.file=prometheus.yml', '--storage.tsdb.path=tsdb', '--web.listen-address=127.0.0.1:9090'],
                     stdout=open('prometheus.log', 'w'), stderr=subprocess.STDOUT)
    need(until(lambda: figure('count(error_ratio)') == 3, 90), 'Prometheus has not read all hosts')
    compare = {'name': 'errors', 'prometheus': 'http://127.0.0.1:9090', 'query': 'max(error_ratio{host=~"$hosts"})', 'max': 0.1}
    apply(json.dumps(file | {'rollout': {'compare': [compare]}}))  # It has the default waves and bake.
    code = show('ship', 'v2', '-s', 'web', lines=3)[0]
    need(code in (0, 3), 'the rollout did not end')
    show('show', 'web')
    if code == 0:
        need(until(lambda: figure('min(error_ratio)') == 1, 40), 'the new build is not bad')
    return code == 0


main(scenario)
