"""A program reads two data services, whose rollouts are both aborted while new code sets out and some replicas wait for a turn to follow a new label.
A replica that asks for a turn loses its place, but keeps the turn that one data service has given it. Another replica gets the place, and the turn of
the other data service. Each then needs what the other holds, and both serve the aborted data until the rollback's deadline hurries them.
Right: all go back within a few turns. It depends on timing, so the script plays several rounds. In the control no label changes.
"""
import random
import time

from harness.network import play, say
from harness.rig import CONTROL, need, until
from harness.shards import LEAF, answers, apply, content, idle, label, listen, server


def file(bake):
    return f'''
    - {{name: index, hosts: {{}}, readers: leaf, rollout: {{waves: [100], bake: {bake}}}}}
    - {{name: flags, hosts: {{}}, readers: leaf, rollout: {{waves: [100], bake: {bake}}}}}
    - name: leaf
      hosts: {{}}
      run: {{{LEAF.replace('"2"', '"1"')}, overrides: [{{hosts: {{tier: b}}, env: {{PW: b}}}}], reads: {{flags: {{}}, index: {{}}}}}}
      rollout: {{waves: [100], bake: 0s, max_unavailable: {{per: {{shard: 1}}}}, min_healthy: {{shard: 2}}}}
    '''


def scenario(f):
    def all_read(n):
        return until(lambda: all(f' f{n} i{n}' in (text or '') for text in answers(f).values()), 45, 0.3)

    listen(quiet=True)
    label(f, **{host: f'shard={i // 3} tier=a' for i, host in enumerate(f.hosts)})
    apply(f, file('0s'))
    f.do('ship', 'index', content('i0'), lines=1), f.do('ship', 'flags', content('f0'), lines=1), f.do('ship', 'leaf', server('v0'), lines=1)
    apply(f, file('5m'))
    tiers = dict.fromkeys(f.hosts, 'a')
    for n in range(1, 7):
        f.do('ship', 'index', content(f'i{n}'), '--detach', lines=0), f.do('ship', 'flags', content(f'f{n}'), '--detach', lines=0)
        need(all_read(n), 'the new data did not arrive')
        time.sleep(1)
        for first in [] if CONTROL else range(0, len(f.hosts), 3):
            for host in random.sample(f.hosts[first:first + 3], 2):
                tiers[host] = 'b' if tiers[host] == 'a' else 'a'
                label(f, **{host: f'tier={tiers[host]}'})
        time.sleep(1.5)
        f.do('ship', 'leaf', server(f'v{n}'), '--detach', lines=0)
        for data in 'flags', 'index':
            time.sleep(0.5), f.do('abort', data, '-m', 'bad data', lines=0)
        are_back = all_read(0)
        say('round', n, answers(f))
        if not are_back:
            f.fw('hosts', lines=60)
            return f.do('status', lines=30).count('rolling back') == 2
        need(until(lambda: idle(f, 'leaf'), 45), 'the new code did not arrive')
    return False


play(scenario, hosts=12)
