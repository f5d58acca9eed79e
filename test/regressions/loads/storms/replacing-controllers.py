"""Is load.py, with the same options, while an operator keeps replacing controllers: the leader, a follower, or one that is down.

It also checks that each replacement ends, that `promote` is never refused after it has changed a vote, and that the voters at rest are the ones ordered.
"""
import os, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '../..'))
from harness.network import PORT, play
from harness.rig import until

HERE = os.path.dirname(os.path.abspath(__file__))
base = {'__file__': __file__}
exec(compile(open(f'{HERE}/load.py').read().rpartition('\nplay(')[0], f'{HERE}/load.py', 'exec'), base)


OPT, problems = base['OPT'], []


class Nemesis(base['Nemesis']):
    replacing = threading.Lock()

    def replace(self):
        f = self.f
        if not f.spares or not self.replacing.acquire(blocking=False):
            return self.leader()
        try:
            with self.losing:  # An empty controller is the one node that has lost data.
                new, old = f.spares.pop(0), self.r.choice([f.leader() or f.controllers[0], self.r.choice(f.controllers)])
                f.fault('replace', old, new)
                add = ['controllers', 'add', f'{new}={f.region[new]}={f.ip[new]}:{PORT}', '--from', f'keys/{f.controllers[0]}', '--dir', f'keys/{new}']
                if not self.insist(add):
                    return
                f.args[new] = ['controller']
                f.start(new), f.power_off(new), f.snapshot(new), f.start(new), f.controllers.append(new)
                f.may_exit.add(old)
                if self.insist(['controllers', 'promote', new, '--replacing', old]):
                    until(lambda: old not in self.busy, 60)
                    self.busy.add(old), f.controllers.remove(old), f.power_off(old)
                    voters = until(lambda: f.describe().get('voters'), 60)
                    if sorted(voters or []) != sorted(f.controllers):
                        problems.append(f'after replacing {old} by {new}, the voters are {voters}')
        finally:
            self.replacing.release()

    def insist(self, command):
        """Repeats an order under its key while its fate is unknown, and under a new one after a refusal."""
        key, end, text = self.f.key(), time.time() + 150, ''
        while time.time() < end:
            code, text = self.f.fw(*command, '--key', key, lines=2)
            if code == 0:
                return True
            key = self.f.key() if code == 4 else key
            time.sleep(1)
        problems.append(f'{command} never succeeded: {text}')


def scenario(f):
    broken = base['scenario'](f)
    print('replacements:', problems or 'held', f.controllers)
    return broken or bool(problems)


base['Nemesis'], base['FAULTS']['voters'] = Nemesis, ['replace'] * 6
OPT.setdefault('faults', 'plain,leaders,disks,voters')
play(scenario, base['Recorded'], controllers=int(OPT.get('controllers', 3)), stores=2, hosts=4, disks='csrh', wired='csrh', in_memory=1, spares=5)
