"""The first stage runs a newer release than the second. A file moves three hosts into the first stage, as the manual allows between rollouts.
All three stop in the same instant, although `max_unavailable` is one. Right: they take turns, or the file is refused.
CASE=narrow moves them out of the first stage instead. CASE=labels moves them with `hosts label`. CASE=shard has the bound for a shard.
CASE=leader also states a `min_healthy` of four, and applies the file just after the lead has changed. CONTROL=1 brings them the release by an approval.
"""
import time

from harness.network import play, say
from harness.rig import CASE, CONTROL, need, until, write
from harness.shards import LEAF, answers, apply, fewest_serving, idle, label, listen, server, unless_refused

BOUND = {'shard': 'max_unavailable: {per: {shard: 1}}', 'leader': 'max_unavailable: {per: {shard: 1}}, min_healthy: {shard: 4}'}.get(CASE, 'max_unavailable: 1')


def file(rings):
    return (f'name: leaf\nhosts: {{}}\nrun: {{{LEAF}}}\nrollout: {{waves: [100], bake: 0s, {BOUND}}}\n'
            f'stages: [{{name: first, hosts: {{ring: [{rings}]}}}}, {{name: rest, approval: true}}]\n')


def scenario(f):
    listen()
    label(f, **{host: f'shard=0 ring={ring}' for host, ring in zip(f.hosts, 'abbbc', strict=True)})
    before, after = ('a, b', 'a') if CASE == 'narrow' else ('a', 'a, b')
    apply(f, file(before))
    f.do('ship', 'leaf', server('v1'), lines=1), f.do('approve', 'leaf', lines=1)
    need(until(lambda: set(answers(f).values()) == {'v1'} and idle(f, 'leaf'), 60), 'the first release did not arrive')
    f.do('ship', 'leaf', server('v2'), lines=1)
    time.sleep(5)
    began, wanted = time.time(), 'v1' if CASE == 'narrow' and not CONTROL else 'v2'
    if CASE == 'leader':
        f.must('P1', 'HandOver')
    if CONTROL:
        f.do('approve', 'leaf', lines=1)
    elif CASE == 'labels':
        for host in f.hosts[1:4]:
            unless_refused(f, 'hosts', 'label', host, '--set', 'ring=a')
    else:
        write('services.yaml', file(after)), unless_refused(f, 'apply', 'services.yaml')
    need(until(lambda: [answers(f)[host] for host in f.hosts[1:4]] == [wanted] * 3, 90, 2), 'the hosts did not switch')
    fewest, seconds = fewest_serving(f.hosts, began)
    say(f'the fewest replicas that served: {fewest}, for {seconds} s')
    return fewest < 4


play(scenario, hosts=5)
