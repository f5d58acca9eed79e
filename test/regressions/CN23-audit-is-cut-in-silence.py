"""`audit` gives 10,000 records at most, whatever --limit says, and does not say so. One deployer's routine orders thus hide every earlier order of anybody.
Right: all that is kept can be read."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness.builds import service, stage
from harness.connectors import call, connection, operator
from harness.rig import CONTROL, apply, fw, main, merge, must_fw, need, repository, start_fleet, until


def scenario():
    start_fleet()
    apply(service())
    must_fw('freeze', 'web', '--reason', 'the order that an auditor looks for')
    origin = repository()
    commit = merge('Begin')
    apply(service(name='blog', source={'repository': origin}))
    need(until(lambda: stage(commit), 30), 'the commit was not seen')
    deployer = operator('blog-ci', must_fw('token', 'create', '--role', 'deploy', '--service', 'blog'))

    def give_orders(worker):
        c, taken, end = connection(deployer), 0, time.time() + 600
        while taken < (10 if CONTROL else 630) and time.time() < end:
            if call('Control/Publish', {'service': 'blog', 'commit': commit, 'failure': 'a job has failed'}, over=c)[0] == 200:
                taken += 1
            else:
                time.sleep(0.5)
        return taken
    given = sum(ThreadPoolExecutor(16).map(give_orders, range(16)))
    need(CONTROL or given >= 10_000, f'only {given} orders were taken')
    code, text = fw('audit', '--limit', '50000')
    print(f'{given} orders were given. audit exits with {code}, has {len(text.splitlines())} lines, and ends with:', *text.splitlines()[-3:], sep='\n')
    return code == 0 and 'an auditor looks for' not in text


main(scenario)
