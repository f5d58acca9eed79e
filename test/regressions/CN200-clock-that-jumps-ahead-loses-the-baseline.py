"""The controllers' wall clocks are right when a rollout begins, and jump an hour ahead during its bake. The last wave then asks a real Prometheus
about an hour before the rollout, where it has no data. Under `if_missing: pass` a build with fifty times the errors succeeds. With CASE=sound,
without that setting, a sound build is rolled back at its deadline. Right: "Wall clocks may be months wrong". The control's clocks stay right."""
import json, os, shutil, subprocess, threading, time

from harness.builds import service, serving, ship
from harness.rig import CASE, CONTROL, apply, get, main, need, show, start_fleet, until, web, write

METRICS = '''
if self.path == '/metrics':
    bad = version == 'bad' and time.time() > began + 3
    return self.say(200, f'error_ratio{{host="{os.environ["FLEETWAVE_HOST"]}"}} {0.5 if bad else 0.01}\\n', **{'Content-Type': 'text/plain; version=0.0.4'})
'''


def scenario():
    need(shutil.which('prometheus'), 'prometheus is not installed')
    write('offset', '0s')
    os.environ['FLEETWAVE_CLOCK_OFFSET_FILE'] = os.path.abspath('offset')
    hosts, version = start_fleet(), 'sound' if CASE == 'sound' else 'bad'
    write('prometheus.yml', json.dumps({'global': {'scrape_interval': '500ms'}, 'scrape_configs': [
        {'job_name': 'web', 'static_configs': [{'targets': [f'{host}:8080' for host in hosts]}]}]}))
    subprocess.Popen(['prometheus', '--config.file=prometheus.yml', '--storage.tsdb.path=series', '--web.listen-address=127.0.0.1:9090'],
                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    apply(service())
    ship('1', handle=METRICS)
    need(until(lambda: '0.01' in get('127.0.0.1', '/api/v1/query?query=error_ratio', port=9090)[1], 60), 'Prometheus has no data')
    time.sleep(3)
    comparison = {'name': 'errors', 'prometheus': 'http://127.0.0.1:9090', 'query': 'avg(error_ratio{host=~"$hosts"})', 'max_ratio': 1.5}
    apply(service(rollout={'waves': [100], 'bake': '12s', 'deadline': '50s', 'compare': [comparison | ({} if CASE == 'sound' else {'if_missing': 'pass'})]}))
    web('out', version, METRICS, before='began = time.time()')

    def jump():
        if until(lambda: version in serving(hosts), 30) and not CONTROL:
            write('next', '1h')
            os.rename('next', 'offset')
    threading.Thread(target=jump, daemon=True).start()
    code, _ = show('ship', 'out', '-s', 'web', lines=4)
    show('show', 'web', lines=20)
    print('hosts serve', serving(hosts))
    need(code in (0, 3), 'the rollout did not end')
    return code == (3 if CASE == 'sound' else 0)


main(scenario)
