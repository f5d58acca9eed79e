"""The fleet of harness.network, with orders about the count: exclusions, pins and turns. It also stages a lost decision."""
import json
import signal
import time
from typing import Any

from harness.network import Fleet, say
from harness.rig import Json, need, until

STOP_FIRST = {'replace': 'REPLACE_STOP_FIRST', 'home': 'HOME_READ_ONLY'}


def node(f: Fleet, host: str) -> Json:
    """Returns what `hosts` says of a host."""
    listed = until(lambda: f.ask('ListHosts', limit=1000).get('hosts'), 30)
    return next(h for h in listed if h['node']['name'] == host)


def excluded(f: Fleet, host: str) -> bool:
    return bool(node(f, host)['node'].get('excludedBecause'))


def present(f: Fleet, host: str) -> bool:
    return bool(node(f, host).get('present'))


def succeed(f: Fleet, version: str, **how: Any) -> Json:
    """Ships a version of the service `app`, and returns the ending of its rollout, which must succeed."""
    ending = f.ending(f.ship(version, **how), 60)
    need(ending.get('outcome') == 'OUTCOME_SUCCEEDED', f'{version} did not succeed: {ending.get("reason") or f.waiting_for()}')
    say(version, 'has succeeded:', ending['reason'])
    return ending


def settle_leader() -> None:
    """Waits until a new leader has heard from every host."""
    time.sleep(7)


def events(kind: str, **fields: Any) -> list[Json]:
    """Returns what the programs and the harness have recorded so far."""
    recorded = [json.loads(line) for line in open('record.jsonl') if line.endswith('\n')]
    return [e for e in recorded if e['k'] == kind and all(e.get(k) == v for k, v in fields.items())]


def in_racks(**racks: str) -> type[Fleet]:
    """Returns a kind of fleet whose hosts are in these racks, as in a='h1 h3'."""
    class Racked(Fleet):
        def start(self, *names: str) -> None:
            for name in names:
                for rack, hosts in racks.items():
                    if name in hosts.split() and '--rack' not in self.args[name]:
                        self.args[name] += ['--rack', rack]
            super().start(*names)
    return Racked


def lose_a_rollback(f: Fleet, also_off: list[str]) -> Json | None:
    """Stages M44, and returns the rollout whose rollback is lost, or None if the controllers wait. The store s2 and the relays are left off or paused.

    Store s1 is off while the controllers' disks are copied, and during the rollback. The controllers then return with those copies, beside s1.
    They are started again until their term has the number of the lost one, as it usually has at once.
    """
    f.apply(), succeed(f, 'v1')
    bad = f.ship('v2')
    need(f.ending(bad).get('outcome') == 'OUTCOME_SUCCEEDED', 'v2 did not succeed')
    f.power_off('s1')
    f.kill(*f.controllers)  # After a reboot they would wait for s1.
    for c in f.controllers:
        f.snapshot(c)
    f.start(*f.controllers)
    f.must('P5', 'Rollback', service='app', rollout=bad['id'])
    take_orders(f, 40)
    need(f.all_serve('v1') and f.rollout(bad).get('withdrawal'), 'the hosts did not go back')
    lost_term = f.describe()['term']
    f.send([pid for relay in f.relays for pid in f.processes(relay)], signal.SIGSTOP)
    f.power_off('s2', *also_off)
    for _ in range(5):
        f.power_off(*f.controllers)
        for c in f.controllers:
            f.go_back(c)
        f.start(*{'s1'} - f.wanted, *f.controllers)
        if not until(lambda: f.rollout(bad), 20):
            say('they wait:', f.why_waiting())
            return None
        if f.describe()['term'] == lost_term:
            break
    say('the lost term was', lost_term, 'and this one is', f.describe()['term'])
    return bad


def wake_relays(f: Fleet) -> None:
    f.send([pid for relay in f.relays for pid in f.processes(relay)], signal.SIGCONT), f.start(*set(f.relays) - f.wanted)


def take_orders(f: Fleet, count: int) -> None:
    """Makes the log longer."""
    for _ in range(count):
        f.must('P10', 'ChangeNode', name='h1', action='ACTION_INCLUDE')
