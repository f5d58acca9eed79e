"""A service has a named port for long sessions, whose front is tcp, and a drain of an hour. Prometheus scrapes its main port, whose front is
http, and so sees the new program at once. But a wave's comparisons wait, without any limit, until the old programs have exited. So every
rollout of a sound build is rolled back at its deadline, although `apply` has accepted the file. Version 0.5.0 ships the build.
Right: it succeeds, or `apply` refuses the file. In the control the old program exits at once. CASE=command compares with /bin/true."""
from harness.builds import WEB, service, try_apply
from harness.outside import prometheus
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, start_fleet, web

SESSIONS = f'''
import socket
sessions = socket.create_server(("127.0.0.1", int(os.environ["PORT_SESSIONS"])))
signal.signal(15, lambda *_: {CONTROL} and os._exit(0))  # It lets its sessions come to their end.
'''
HANDLE = '''if self.path == "/metrics": return self.say(200, 'requests_total{code="200"} 1\\nerror_ratio 0\\n')'''


def scenario():
    hosts = start_fleet()
    for version in 'v1', 'v2':
        web(version, version, before=SESSIONS, handle=HANDLE)
    run = WEB | {'front': 'http', 'drain': '1h', 'ports': {'sessions': {'listen': ':7000'}}}
    apply(service(run=run)), must_fw('ship', 'v1', '-s', 'web')
    how = {'command': '/bin/true', 'looks_back': '0s'} if CASE else {'prometheus': prometheus(hosts), 'query': 'max(error_ratio{host=~"$hosts"})', 'max': 0.1}
    if not try_apply(service(run=run, rollout={'waves': [100], 'bake': '2s', 'deadline': '50s', 'compare': [{'name': 'errors', **how}]})):
        return False
    code = show('ship', 'v2', '-s', 'web', lines=5)[0]
    need(code in (0, 3), 'the rollout did not end')
    return code == 3


main(scenario)
