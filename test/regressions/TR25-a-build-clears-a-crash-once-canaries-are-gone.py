"""A commit is held for crashing on the canaries. When `canary` leaves the file, two builds that never run free it, and it goes to other hosts.
It must stay held until it has run well, or a person frees it."""
from harness.rig import CONTROL, apply, main, processes, show, until, write
from harness.trains import HOSTS, begin, ever, land, reaches, refused, service, tell


def scenario():
    begin(hold=True, hosts=2)
    waves = {'waves': [50, 100], 'bake': '4s'}
    apply(service(hold=True, rollout={**waves, 'canary': {'hosts': {'region': 'us-east'}}}))
    bad = land('crashes', crash=2)
    reaches(bad, 'held', 'failed', seconds=120)
    show('where', bad)
    write('service.yaml', service(hold=True, rollout=waves))
    if not CONTROL and refused('apply', 'service.yaml'):
        return False
    canaries = [i for i, address in enumerate(HOSTS) for args in processes('agent').values() if address in args and 'us-east' in args]
    spread = until(lambda: ever(lambda files: 'crash' in files, hosts=set(range(6)) - set(canaries)), 40)
    tell(bad)
    return spread


main(scenario)
