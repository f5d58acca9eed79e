"""A repeated `apply --key K` changes nothing, rightly, but prints "env.POOL: c -> b", a change that neither it nor the first order made. The fleet keeps c.
Right: the first answer ("a -> b"), or one that names no change."""
from harness.orders import service, stored
from harness.rig import CONTROL, apply, main, need, show, start_fleet, write


def scenario():
    start_fleet()
    file = lambda value: service(f', env: {{POOL: {value}}}')
    apply(file('value-a'))
    write('job.yaml', file('value-b'))
    need(show('apply', 'job.yaml', '--key', 'job')[0] == 0, 'the first order failed')
    if not CONTROL:
        apply(file('value-c'))
    code, text = show('apply', 'job.yaml', '--key', 'job')
    now = stored()['run']['env']['POOL']
    print('the fleet has', now)
    return code == 0 and now == 'value-c' and any('value-c' in line and '->' in line for line in text.splitlines())


main(scenario)
