"""A published build fails, `rebuild` asks for another, and the job runs again with its own --key. `publish` exits with 0, and the commit has no build.
Right: the new build is recorded and ships, or the order is refused."""
import time

from harness.orders import program, served
from harness.rig import CONTROL, apply, fw, main, merge, must_fw, need, repository, show, start_fleet, until, web_service


def scenario():
    hosts = start_fleet()
    text = web_service(f'source: {{repository: {repository()}, poll: 200ms}}\nrollout: {{waves: [50, 100], bake: 200ms}}')
    first = merge('first')
    apply(text)
    must_fw('publish', program(1), '-s', 'web', '--commit', first, '--wait')
    second = merge('second')
    publish = lambda folder, key, *flags: show('publish', folder, '-s', 'web', '--commit', second, '--key', key, *flags)[0]
    need(publish(program('broken', before='sys.exit(1)'), 'job-2') == 0, 'the first build was not published')
    need(until(lambda: fw('rebuild', second)[0] == 0 or time.sleep(1), 90), 'the build did not fail: ' + fw('where', second)[1])
    code = publish(program(2), 'another' if CONTROL else 'job-2')
    arrived = until(lambda: served(hosts) == ['2'] * 3, 25)
    print('hosts serve', served(hosts))
    return code == 0 and not arrived


main(scenario)
