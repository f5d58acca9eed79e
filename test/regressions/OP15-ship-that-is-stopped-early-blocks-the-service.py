"""A `ship` that replaces a running rollout gets SIGTERM while its order waits for permits. It exits with 5, and stops its upload. The order then runs, and its
rollout waits for a build that never comes. It needs nft. Right: no rollout is left. The control sends the signal after the order's answer."""
import os, subprocess, time

from harness.operations import build, expect, fleet, idle, service, ship
from harness.rig import BINARY, CONTROL, apply, main, must, show, until


def scenario():
    fleet()
    apply(service()), ship('b1'), apply(service(bake='60s')), ship('b2', '--detach'), expect('b2', ended=False)
    open(build('b3') + '/bulk', 'wb').write(os.urandom(30 << 20))
    must('nft', '-f', '-', input='table ip t {\nchain out {\ntype filter hook output priority 0;\n'
         'meta skgid 4242 ip daddr { 127.74.0.8, 127.74.0.9 } limit rate over 1 mbytes/second drop\n}\n}\n')
    client = subprocess.Popen([BINARY, 'ship', 'b3', '-s', 'web'], group=4242)
    time.sleep(8 if CONTROL else 1), client.terminate()
    print('ship exits with', client.wait())
    time.sleep(5), until(idle, 90), show('status')
    return not idle()


main(scenario)
