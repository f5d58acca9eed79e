"""A trap stops a server for tests by its own command, with `kill` in reserve, or by a tool's `kill`, as with `docker kill`. The build fails for
a job that was "left behind". Right: the sound commit ships, as in the control, whose trap has a plain `kill`."""
from harness.builds import which_ship
from harness.rig import CONTROL, main


def scenario():
    stops = ['kill $db'] if CONTROL else ['./dbctl shutdown || kill $db', './dbctl kill', 'kill -HUP $db']
    return not all(which_ship([f"sleep 500 & db=$!\necho $db >db.pid\ntrap '{stop}' EXIT\necho testing" for stop in stops],
                              {'dbctl': '#!/bin/sh\nkill "$(cat db.pid)"\nsleep 0.3\n'}))


main(scenario)
