"""A job freezes a service for a migration, and thaws it afterwards. Meanwhile a second operator has frozen it for an incident.
The thaw ends that freeze too, without naming it, and the commit ships. Right: it refuses, or at least names it. The control has no thaw."""
import json

from harness.rig import CONTROL, main, must_fw, show
from harness.trains import all_serve, begin, land, order, tell


def scenario():
    begin()
    token = json.loads(must_fw('token', 'create', '--role', 'admin', '--json').splitlines()[-1])['token']
    must_fw('login', 'bob', '--token', token, '--identity', 'bob')
    order('freeze', 'web', '--reason', 'a migration')
    order('freeze', 'web', '--reason', 'an incident', '--identity', 'bob')
    waiting = land('next', next=1)
    said = '' if CONTROL else show('thaw', 'web', '--reason', 'the migration is over')[1]
    shipped = all_serve('next', 15)
    tell(waiting)
    return shipped and 'incident' not in said


main(scenario)
