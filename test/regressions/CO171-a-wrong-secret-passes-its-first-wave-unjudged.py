"""New settings go out with a wrong password, which fails every request and no health check. The operator rolls back in the first wave.
The secret then rolls out by itself. Its first wave has the same hosts, which are ahead with it, so their traffic is never judged, and it goes on to every host.
Right: `traffic: judge` ends that rollout in its first wave, as it does in the control, where the secret goes out without a rollback before it."""
import threading, time

from harness.operations import ADDRESSES, ever, expect, fleet, history, idle, secret, served, service, ship, tell
from harness.rig import CONTROL, Refused, apply, get, main, need, show

WAVES = '[60, 100], traffic: {warm_up: 3s}'


def load(address):
    while True:
        get(address, '/work'), time.sleep(0.04)


def scenario():
    fleet(), secret('old'), apply(service('A: "1", PW: {secret: PW}', bake='4s').replace('[100]', WAVES))
    ship('b1', '--detach', handle='if self.path == "/work" and os.environ["PW"] != "old": return self.say(500, "login refused")'), expect('b1 A=1 PW=old')
    for address in ADDRESSES:
        threading.Thread(target=load, args=[address], daemon=True).start()
    time.sleep(15)
    if CONTROL:
        apply(service('A: "1", PW: {secret: PW}', bake='15s').replace('[100]', WAVES)), secret('wrong')
    else:
        apply(service('A: "2", PW: {secret: PW}', bake='15s').replace('[100]', WAVES)), secret('wrong')
        need(ever('PW=wrong', 60), f'no wave has the new password: {served()}')
        if 'b1 A=1 PW=wrong' in served():
            raise Refused('the password goes out alone')
        time.sleep(1.5)
        need(show('rollback', 'web', '--reason', 'errors')[0] == 0, 'no rollback')
    most, began, last = 0, time.time(), None
    while time.time() < began + 20 or not idle() and time.time() < began + 120:
        if (now := served()) != last:
            print(f'{time.time() - began:.0f} s: {now}')
        last, most = now, max(most, sum('wrong' in text for text in now))
        time.sleep(0.5)
    time.sleep(3), show('history', 'web'), show('show', history()[0]['id'], lines=25), tell('in the end')
    return most == 3


main(scenario)
