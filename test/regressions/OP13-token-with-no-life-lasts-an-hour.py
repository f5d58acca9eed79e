"""`token create --ttl 0s`, as a script computes when its window has ended, gives an admin's token that is good for an hour. Right: it is refused. The control asks for 1 s."""
import time

from harness.operations import fleet
from harness.rig import CONTROL, fw, main


def scenario():
    fleet()
    code, text = fw('token', 'create', '--role', 'admin', '--ttl', '1s' if CONTROL else '0s')
    time.sleep(4)
    return code == 0 and fw('login', 'late', '--token', text, '--identity', 'late')[0] == 0


main(scenario)
