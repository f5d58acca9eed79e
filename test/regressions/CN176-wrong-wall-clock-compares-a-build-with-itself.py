"""The fleet's wall clocks are a minute ahead of a real Prometheus's. The last wave's "time before the rollout" is then the present, so a build with
fifty times the errors is compared with itself, and succeeds. With CASE=behind they are an hour behind a Prometheus that has no data so old, and a
sound build is rolled back at its deadline. Right: "Wall clocks may be months wrong". The control's clocks agree."""
import json, os, shutil, subprocess, time

from harness.builds import service, serving, ship
from harness.rig import CASE, CONTROL, apply, get, main, need, show, start_fleet, until, web, write

METRICS = '''
if self.path == '/metrics':
    return self.say(200, f'error_ratio{{host="{os.environ["FLEETWAVE_HOST"]}"}} {0.5 if version == "bad" else 0.01}\\n', **{'Content-Type': 'text/plain; version=0.0.4'})
'''


def scenario():
    need(shutil.which('prometheus'), 'prometheus is not installed')
    write('offset', '0s' if CONTROL else '-1h' if CASE == 'behind' else '1m')
    os.environ['FLEETWAVE_CLOCK_OFFSET_FILE'] = os.path.abspath('offset')
    hosts = start_fleet()
    write('prometheus.yml', json.dumps({'global': {'scrape_interval': '500ms'}, 'scrape_configs': [
        {'job_name': 'web', 'static_configs': [{'targets': [f'{host}:8080' for host in hosts]}]}]}))
    subprocess.Popen(['prometheus', '--config.file=prometheus.yml', '--storage.tsdb.path=series', '--web.listen-address=127.0.0.1:9090'],
                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    apply(service())
    ship('1', handle=METRICS)
    need(until(lambda: '0.01' in get('127.0.0.1', '/api/v1/query?query=error_ratio', port=9090)[1], 60), 'Prometheus has no data')
    time.sleep(3)
    apply(service(rollout={'waves': [100], 'bake': '8s', 'deadline': '45s', 'compare': [
        {'name': 'errors', 'prometheus': 'http://127.0.0.1:9090', 'query': 'avg(error_ratio{host=~"$hosts"})', 'max_ratio': 1.5}]}))
    web('out', 'sound' if CASE == 'behind' else 'bad', METRICS)
    code, _ = show('ship', 'out', '-s', 'web', lines=4)
    show('show', 'web')
    print('hosts serve', serving(hosts))
    need(code in (0, 3), 'the rollout did not end')
    return code == (3 if CASE == 'behind' else 0)


main(scenario)
