"""A release is entering the second stage, one replica at a time. Only the first stage has a secret yet, and an operator takes its newest version back.
Every host that was waiting for its turn then stops in the same instant, and the shard has no replica left in that stage. Right: they go on taking turns.
CONTROL=1 leaves the rollback out.
"""
import time

from harness.network import play, say
from harness.rig import BINARY, CONTROL, must, need, until
from harness.shards import LEAF, answers, apply, events, fewest_serving, idle, label, listen, server, unless_refused


def file(run):
    return (f'name: leaf\nhosts: {{}}\nrun: {{{run}}}\nrollout: {{waves: [100], bake: 0s, max_unavailable: {{per: {{shard: 1}}}}, min_healthy: {{shard: 3}}}}\n'
            'stages: [{name: first, hosts: {name: h1}}, {name: rest, approval: true}]\n')


def secret(value):
    must(BINARY, 'secret', 'set', 'leaf', 'pw', '--identity', 'keys/admin', input=value)


def scenario(f):
    listen()
    label(f, **{host: 'shard=0' for host in f.hosts})
    apply(f, file(LEAF))
    f.do('ship', 'leaf', server('v1'), lines=1), f.do('approve', 'leaf', lines=1)
    need(until(lambda: set(answers(f).values()) == {'v1'} and idle(f, 'leaf'), 60), 'the first release did not arrive')
    f.do('ship', 'leaf', server('v2'), lines=1)
    secret('old'), apply(f, file(LEAF.replace('env: {', 'env: {PW: {secret: pw}, ')))
    need(until(lambda: answers(f)['h1'] == 'v2 old' and idle(f, 'leaf'), 60), 'the secret did not arrive')
    secret('new')
    need(until(lambda: answers(f)['h1'] == 'v2 new' and idle(f, 'leaf'), 60), 'its second version did not arrive')
    began = time.time()
    f.do('approve', 'leaf', lines=2)  # This takes the oldest release at the gate, which has no secret.
    need(until(lambda: any(e['t'] > began for e in events(what='down')), 30), 'no host had a turn')
    if not CONTROL:
        unless_refused(f, 'rollback', 'leaf', '--secret', 'pw', '-m', 'it is the wrong password')
    until(lambda: idle(f, 'leaf') and None not in answers(f).values(), 90, 2)
    fewest, seconds = fewest_serving(f.hosts, began)
    say(f'the fewest replicas that served: {fewest}, for {seconds} s; now', answers(f))
    return fewest < 3


play(scenario, hosts=5)
