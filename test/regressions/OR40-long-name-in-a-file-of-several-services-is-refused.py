"""A service with a name of 110 characters can be applied alone, but not in a file with another: "the request, or its key, is too large". No --key was given.
Right: names of up to 128 characters work in any file."""
from harness.orders import service
from harness.rig import CONTROL, main, show, start_fleet, write


def scenario():
    start_fleet()
    name = 'j' * 110
    write('all.yaml', ('' if CONTROL else service() + '---\n') + f'name: {name}\nrun: {{command: sleep 600}}\n')
    return show('apply', 'all.yaml')[0] != 0


main(scenario)
