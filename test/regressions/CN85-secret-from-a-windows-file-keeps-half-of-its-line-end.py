"""A secret is read from a file that ends in CR LF. The program's variable has the password and a CR, which is neither the file's bytes nor its line.
Right: the line end is taken off whole, as in the control, whose file ends in LF."""
from harness.builds import WEB, service, ship
from harness.rig import CONTROL, apply, get, main, must_fw, start_fleet


def scenario():
    hosts = start_fleet()
    must_fw('secret', 'set', 'web', 'db', input='password' + ('\n' if CONTROL else '\r\n'))
    apply(service(run=WEB | {'env': {'PASSWORD': {'secret': 'db'}}}))
    ship('1', handle='if self.path == "/env": return self.say(200, os.environ["PASSWORD"].encode().hex())')
    print('the program has', got := bytes.fromhex(get(hosts[0], '/env')[1]))
    return got != b'password'


main(scenario)
