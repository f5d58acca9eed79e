"""An order whose answer cannot be written, as to a full disk, exits with 5 and prints no --key. The token that it made cannot be had again.
Right: exit code 5 names the key to repeat with."""
import re, subprocess

from harness.rig import BINARY, CONTROL, main, start_fleet


def scenario():
    start_fleet()
    with open('token' if CONTROL else '/dev/full', 'w') as output:
        done = subprocess.run([BINARY, 'token', 'create', '--role', 'deploy'], stdout=output, stderr=subprocess.PIPE, text=True)
    print(f'exit code {done.returncode}:', done.stderr)
    return done.returncode == 5 and not re.search(r'--key \S+', done.stderr)


main(scenario)
