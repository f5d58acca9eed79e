"""A host gets a label and a service after the backup. It is still off when the service's file is applied and kept, and the relay has rebooted. `keep` asks no host, and exits with 0.
The host then stops its program. Right: `keep` is refused without evidence, or the program runs on."""
import time

from harness.network import play, restore_backup, say
from harness.rig import CONTROL, write


def scenario(f):
    f.do('backup', 'fleet.backup')
    f.do('hosts', 'label', 'h1', '--set', 'tier=db')
    write('app.yaml', f'''
        name: app
        hosts: {{tier: db}}
        run: {{command: ./prog, listen: ":8080", user: root, env: {{JOURNAL: {f.dir}/record.jsonl, HOMES: {f.dir}/home}}, health: {{http: /healthz}}}}
        rollout: {{waves: [100], bake: 1s}}
        ''')
    f.do('apply', 'app.yaml')
    f.settle('v1'), time.sleep(3)  # The host hears of the success. Otherwise `keep` would end the rollout as interrupted.
    f.power_off(*['h1'] * (not CONTROL), 'c1'), f.reboot('r1')
    restore_backup(f)
    f.do('apply', 'app.yaml')
    f.fw('keep', '--thaw')
    if not CONTROL:
        f.start('h1')
    time.sleep(25)
    ran_on = f.serves('h1') == 'v1'
    f.fw('status', 'app'), f.fw('keep', 'app'), time.sleep(3)
    say('it ran on until this keep:', ran_on, 'hosts:', f.served())
    return not ran_on or f.serves('h1') != 'v1'


play(scenario, controllers=1, relays=1)
