"""`secret set` on a terminal keeps only the first line of a pasted key, says "Stored", and rolls that out. CASE=long: one line is cut at 4,095 bytes.
Right: the whole value is stored, or the command refuses."""
import os, pty, subprocess, time

from harness.builds import WEB, service, ship
from harness.rig import BINARY, CASE, CONTROL, apply, get, main, must_fw, start_fleet, until

VALUE = 'k' * 6000 if CASE == 'long' else '-----BEGIN EXAMPLE KEY-----\nbm90IGEgcmVhbCBrZXkgYXQgYWxs\n-----END EXAMPLE KEY-----'


def scenario():
    hosts = start_fleet()
    if CONTROL:
        must_fw('secret', 'set', 'web', 'key', input=VALUE)
    else:
        keyboard, terminal = pty.openpty()
        command = subprocess.Popen([BINARY, 'secret', 'set', 'web', 'key'], stdin=terminal, stderr=subprocess.PIPE)
        command.stderr.read(1)  # The prompt.
        time.sleep(0.5)
        os.write(keyboard, VALUE.encode() + b'\n')
        if not until(lambda: command.poll() is not None, 5):
            os.write(keyboard, b'\x04')
        if command.wait(30):
            print(command.stderr.read())
            return False
    apply(service(run={**WEB, 'env': {'KEY': {'secret_file': 'key'}}}))
    ship('1', handle='if self.path == "/key": return self.say(200, open(os.environ["KEY"]).read())')
    got = get(hosts[0], '/key')[1]
    print(f'{len(VALUE)} bytes were given, and the program has {len(got)}: {got[:60]!r}')
    return got != VALUE


main(scenario)
