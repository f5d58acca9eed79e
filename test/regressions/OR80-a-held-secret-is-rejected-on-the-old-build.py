"""A secret is held for the next build, which needs it, and with which the stable build cannot start. That build's rollout ends for
another reason. The secret then goes out by itself on the stable build and is rejected, and the next sound build fails for lack of it.
By default the build crashes in its bake. With CASE=deadline it is sound, and one agent is paused. The control has no such rollout."""
import os, threading, time

from harness.builds import WEB, service, serving
from harness.rig import CASE, CONTROL, apply, fw, main, must_fw, need, processes, show, start_fleet, until, web


def program(version, key, more=''):
    web('out', version, before=f'if os.environ["KEY"] != "{key}-key-value": sys.exit("wrong key")\n{more}')


def scenario():
    hosts = start_fleet(2)
    must_fw('secret', 'set', 'web', 'key', input='old-key-value')
    file = service(run=WEB | {'env': {'KEY': {'secret': 'key'}}}, rollout={'waves': [50, 100], 'bake': '4s', 'deadline': '40s'})
    apply(file)
    program('v1', 'old'), must_fw('ship', 'out', '-s', 'web')
    must_fw('secret', 'set', 'web', 'key', '--hold', input='new-key-value')
    if not CONTROL:
        paused = [pid for pid, args in processes('agent').items() if args[1] == 'agent'][:1] if CASE == 'deadline' else []
        program('v3', 'new') if paused else program('v2', 'new', 'signal.alarm(2)')
        for pid in paused:
            threading.Timer(1.5, os.kill, (pid, 19)).start()
        need(show('ship', 'out', '-s', 'web', lines=6)[0] != 0, 'the rollout has succeeded')
        for pid in paused:
            os.kill(pid, 18)
        until(lambda: 'reject' in fw('status', 'web')[1].lower() or time.sleep(1), 30)
    program('v3', 'new')
    show('ship', 'out', '-s', 'web')
    show('history', 'web'), show('status', 'web', lines=30)
    print('hosts serve', serving(hosts))
    return set(serving(hosts)) != {'v3'}


main(scenario)
