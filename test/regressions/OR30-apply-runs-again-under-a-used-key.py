"""`apply --key K` of a file that has gained a second service is neither a repeat nor refused. The first service's order runs again, and undoes a later change.
Right: a different order with that key is refused."""
from harness.orders import service, stored
from harness.rig import CONTROL, apply, main, show, start_fleet, write


def scenario():
    start_fleet()
    file = lambda value: service(f', env: {{POOL: {value}}}')
    apply(file('old'), '--key', 'job'), apply(file('new'))
    write('job.yaml', file('old') + ('' if CONTROL else '---\nname: jobs\nrun: {command: sleep 600}\n'))
    show('apply', 'job.yaml', '--key', 'job')
    return stored()['run']['env']['POOL'] != 'new'


main(scenario)
