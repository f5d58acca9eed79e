"""A host is taken out of a service by its label, and is then put back in another shard, while its program is still in the `lead` before its stop.
Only a host that stays in the service is noted as moved. So `endpoints` lists this one under shard 1 while it answers from shard 0's index,
and a drain stops both of shard 1's true replicas. Right: it is listed and counted there only once its program has that shard's data.
CONTROL=1 moves the host with one order. CASE=silent has no lead, and gives both orders while the host is cut off from the fleet.
"""
import contextlib
import time

from harness.network import play, say
from harness.rig import CASE, CONTROL
from harness.shards import LEAF, answers, apply, ask, content, fewest_serving, label, listen, server


def scenario(f):
    listen()
    label(f, **{f'h{n}': f'role=leaf shard={n // 4}' for n in range(1, 6)})
    lead = '' if CASE else ', front: http, advertise: {path: /ready, lead: 5s}'
    apply(f, f'''
    - {{name: index, for_each: {{shard: 0..1}}, hosts: {{}}, readers: leaf, rollout: {{waves: [100], bake: 0s}}}}
    - name: leaf
      hosts: {{role: leaf}}
      run: {{{LEAF}{lead}, reads: {{index: {{by: shard}}}}}}
      rollout: {{waves: [100], bake: 0s, max_unavailable: {{per: {{shard: 1}}}}}}
    ''')
    content('index/0', 'shard-0'), content('index/1', 'shard-1', megabytes=30)
    f.do('ship', 'index', 'index', '--each', lines=2)
    f.do('ship', 'leaf', server('v1'), lines=1)
    began = time.time()
    with f.throttle('h3', 4, 200):  # The index takes a minute to arrive, as a large one would.
        with f.cut('h3') if CASE else contextlib.nullcontext():
            if not CONTROL:
                label(f, h3='role=spare')
            time.sleep(2)
            label(f, h3='role=leaf shard=1')
        time.sleep(12)
        listed = f.do('endpoints', 'leaf', 'shard=1')
        wrong = [host for host in f.hosts if f.ip[host] + ':' in listed and ask(f, host) == 'v1 shard-0']
        say('listed for shard 1, and answering from shard 0:', wrong)
        f.fw('hosts', 'drain', 'name=h4,h5', '-m', 'repairs', '--allow-stop', lines=1)
        time.sleep(28)
        fewest, seconds = fewest_serving(f.hosts, began, test=lambda e: e['data']['index'] == 'shard-1')
        say(f'the fewest programs that served shard 1: {fewest}, for {seconds} s; now', answers(f))
    return wrong or fewest < 1


play(scenario, hosts=5)
