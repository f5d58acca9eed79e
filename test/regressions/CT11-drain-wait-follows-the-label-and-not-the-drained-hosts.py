"""`hosts drain batch=old --wait` drains one host, whose program needs 20 s to stop. Meanwhile that host is labelled batch=repair, which no
service selects by. The command at once says "Drained" and exits with 0, while the program still runs. Right: it waits for the hosts that it drained.
CASE=joins gives the label to another host instead, and the command exits with 3 and says that the drain has been ended, although it goes on.
In the control another label changes."""
import time

from harness.builds import WEB, service, ship
from harness.pauses import begin
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, processes, show, start_fleet, until


def scenario():
    start_fleet()
    must_fw('hosts', 'label', 'eu-west-1', '--set', 'batch=old')
    apply(service(run=WEB | {'command': 'exec ' + WEB['command'], 'drain': '60s'}))
    ship('1', before='signal.signal(15, lambda *_: (time.sleep(20), os._exit(0)))')
    need(len(processes('app.py')) == 3, 'there are not three programs')
    drain = begin('hosts', 'drain', 'batch=old', '-m', 'a repair', '--wait')
    time.sleep(4)
    host, label = ('us-east-1', 'batch=old') if CASE == 'joins' else ('eu-west-1', 'batch=repair')
    must_fw('hosts', 'label', host, '--set', 'note=seen' if CONTROL else label)
    need(until(lambda: drain.poll() is not None, 60), 'the command did not return')
    running = len(processes('app.py')) == 3
    print(drain.communicate()[0], 'exit code:', drain.returncode, '- the program still runs:', running)
    show('hosts')
    return running or drain.returncode != 0


main(scenario)
