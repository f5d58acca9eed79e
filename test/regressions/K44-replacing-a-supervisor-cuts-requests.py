"""A service always has requests of 5 s under way, with drain: 20s. Its supervisor is replaced after a rollback of the agent, and cuts them.
Right: a request that needs under half of drain never fails. It takes up to three minutes."""
import shutil, threading, time

from harness.hosts import HOST, QUICK, main, ship, small_fleet, supervisor_of
from harness.rig import BINARY, CONTROL, apply, fw, get, must_fw, need, processes, until, web, web_service


def scenario():
    small_fleet()
    shutil.copy(BINARY, 'next')
    open('next', 'ab').write(b'next')
    need(until(lambda: '1 of 1 are present' in fw('doctor')[1], 60), 'the host is not present')
    must_fw('upgrade', 'next', '--waves', '100', '--bake', '0s')
    web('build', handle=f'if self.path == "/report": time.sleep({0.1 if CONTROL else 5})')
    apply(web_service(QUICK, ', drain: 20s'))
    ship('web', '1')
    supervisor, answers, done = supervisor_of('web'), [], threading.Event()
    def load():
        while not done.wait(0.5):
            threading.Thread(target=lambda: answers.append(get(HOST, '/report', timeout=60)[:2])).start()
    threading.Thread(target=load, daemon=True).start()
    must_fw('rollback', 'fleetwave-agent', '--reason', 'test')
    need(until(lambda: supervisor not in processes('serve'), 480), 'the supervisor was not replaced')
    done.set()
    time.sleep(8)
    print({answer: answers.count(answer) for answer in answers})
    return any(status != 200 for status, _ in answers)


main(scenario)
