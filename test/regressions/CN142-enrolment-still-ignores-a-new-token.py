"""A host of one fleet is given another fleet's token with `--enrol-only`, as `fleetwave-join` does. That exits with 0, and the host stays in the first fleet.
Right: it enrols, or refuses. The control empties the identity folder first."""
import shutil, subprocess

from harness.operations import AGENTS, commands, flag, fleet, stop, token
from harness.rig import BINARY, CONTROL, fw, main, must_fw, need, until


def scenario():
    fleet()
    must_fw('fleet', 'create', '--dir', 'other', '--controller', 'c1=us-east=127.74.3.1:7400')
    subprocess.Popen([BINARY, 'controller', '--identity', 'other/c1', '--data', 'other/data', '--listen', '127.74.3.1:7400'], stderr=subprocess.DEVNULL)
    need(until(lambda: fw('history', '--identity', 'other/admin')[0] == 0, 40), 'no second fleet')
    stop(AGENTS[0])
    folder = flag(AGENTS[0], '--identity')
    before = open(f'{folder}/cert.pem').read()
    if CONTROL:
        shutil.rmtree(folder)
    code, text = fw(*commands[AGENTS[0]], '--enrol-only', '--token', token('--role', 'host', '--any-host', '--identity', 'other/admin'))
    print(f'the enrolment exits with {code}: {text!r}')
    need(code == 0 or not CONTROL, text)
    return code == 0 and open(f'{folder}/cert.pem').read() == before


main(scenario)
