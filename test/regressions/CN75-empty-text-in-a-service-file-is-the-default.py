"""A template whose variable was unset leaves `branch: ""`. The file is applied, and main goes to the hosts of a service that followed `release`.
Right: a refusal, as for `branch:` with nothing after it, which the control has. CASE=health has `http: ""`, and CASE=verify has `verify: ""`."""
import time

from harness.builds import WEB, service, serving, try_apply
from harness.rig import CASE, CONTROL, apply, await_live, git, main, merge, repository, start_fleet, until, web


def scenario():
    empty = None if CONTROL else ''
    hosts, origin = start_fleet(), repository()

    def file(branch='release' if not CASE else 'main', health='/up', verify='grep -q sound out/version' if CASE == 'verify' else 'true'):
        return service(source={'repository': origin, 'branch': branch, 'build': 'mkdir out; cp app.py version out/', 'output': 'out', 'verify': verify},
                       run=WEB | {'front': 'http', 'health': {'http': health, 'start_timeout': '8s'}})
    web('src', 'sound')
    first = merge('Begin')
    git('push', '-q', 'origin', 'main:release')
    apply(file())
    await_live(first)
    try_apply(file(**{CASE or 'branch': empty}))
    time.sleep(6)
    web('src', 'unfit', handle='return self.say(500, version)' if CASE == 'health' else 'pass')
    merge('Not fit for hosts')
    shipped = until(lambda: serving(hosts) == ['unfit'] * 3, 25)
    print('hosts serve', serving(hosts))
    return shipped


main(scenario)
