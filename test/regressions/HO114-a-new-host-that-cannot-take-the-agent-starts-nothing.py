"""The fleet has a rolled-out agent. A new host has the last release's package, and cannot take that agent: its --data
has room for the service but not for the agent. A service without data never starts there. Right: it does, as in the control, whose disk is larger."""
import os, time

from harness.hosts import QUICK, main, read, ship, small_fleet, start, stop, token
from harness.rig import BINARY, CONTROL, RELEASED, apply, fw, get, must, must_fw, need, show, until, web, web_service


def scenario():
    need(RELEASED, 'set RELEASED to the binary of the last release')
    small_fleet(), web('build'), apply(web_service(QUICK)), ship('web', '1')
    must_fw('upgrade', BINARY, '--waves', '100', '--bake', '1s')
    options = 'mode=755' + ',size=50m' * (not CONTROL)
    os.makedirs('h2/data'), must('mount', '-t', 'tmpfs', '-o', options, 'disk', 'h2/data')
    other = '127.0.7.32'
    start('h2', 'agent', '--identity', 'h2/identity', '--data', 'h2/data', '--listen', f'{other}:7400', '--advertise', f'{other}:7400', '--name', 'h2',
          '--region', 'east', '--bind', other, binary=RELEASED, FLEETWAVE_TOKEN=token(BINARY, '--role', 'host', '--label', 'region=east'))
    began = time.time()
    serves = until(lambda: get(other)[0] == 200, 45)
    print('h2 serves' if serves else 'h2 serves nothing', f'after {time.time() - began:.0f} s')
    show('hosts', 'show', 'h2', lines=25), print(read('h2.log')[-1500:])
    stop('h2'), fw('drain', '--data', 'h2/data')
    return not serves


main(scenario)
