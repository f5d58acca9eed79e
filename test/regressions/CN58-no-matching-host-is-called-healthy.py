"""`hosts --troubled` with a misspelt label matches no host, and says "Every host is present, and healthy on its goal" while that region's host is silent.
Right: it says that no host has the label."""
import os, signal

from harness.rig import CONTROL, fw, main, need, processes, show, start_fleet, until


def scenario():
    start_fleet()
    for pid in processes('us-east-1'):
        os.kill(pid, signal.SIGKILL)
    need(until(lambda: 'us-east-1' in fw('hosts', '--troubled')[1], 30), 'the host did not fall silent')
    return 'Every host is present' in show('hosts', '--troubled', '--label', 'region=us-east' if CONTROL else 'region=us_east')[1]


main(scenario)
