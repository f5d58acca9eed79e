"""Ctrl-C ends `fetch-key | fleetwave secret set` when half of the value has come. Now and then that half is stored, and rolls out.
Right: nothing is stored. In the control the producer outlives the signal."""
import os, signal, subprocess, time

from harness.builds import WEB, service, serving, ship
from harness.connectors import call
from harness.rig import BINARY, CONTROL, apply, fw, main, must_fw, need, start_fleet


def scenario():
    hosts = start_fleet()
    must_fw('secret', 'set', 'web', 'key', input='a whole key')
    apply(service(run=WEB | {'env': {'KEY': {'secret': 'key'}}}))
    ship('1', before='version = os.environ["KEY"]')
    before = call('Control/ListSecrets', {})
    for attempt in range(1, 301):
        producer = subprocess.Popen(['sh', '-c', ('trap "" INT; ' if CONTROL else '') + 'printf half; exec sleep 0.4'], stdout=subprocess.PIPE, process_group=0)
        command = subprocess.Popen([BINARY, 'secret', 'set', 'web', 'key'], stdin=producer.stdout, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                   process_group=producer.pid)
        time.sleep(0.15)
        os.killpg(producer.pid, signal.SIGINT)
        said = command.communicate()[0]
        need(producer.wait() == -signal.SIGINT or CONTROL, 'the signal came too late')
        if call('Control/ListSecrets', {}) != before:
            print(f'attempt {attempt} exited with {command.returncode}: {said}')
            fw('watch', 'web')
            print('hosts have', serving(hosts))
            return 'half' in serving(hosts)
    return False


main(scenario)
