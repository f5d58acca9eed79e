"""`echo "$PASSWORD" | fleetwave secret set`, with the variable unset, is confirmed, and every host restarts with an empty password.
Right: it is refused, as in the control, which has `printf %s`. With CASE=bom the input is a file from Windows, whose byte order mark reaches programs."""
from harness.builds import WEB, service, serving, ship
from harness.rig import CASE, CONTROL, apply, fw, main, must_fw, show, start_fleet


def scenario():
    hosts = start_fleet()
    must_fw('secret', 'set', 'web', 'password', input='old\n')
    apply(service(run=WEB | {'env': {'PASSWORD': {'secret': 'password'}}}))
    ship('1', before='version = ascii(os.environ["PASSWORD"])')
    text = ('new\r\n' if CONTROL else '\ufeffnew\r\n') if CASE == 'bom' else '' if CONTROL else '\n'
    if fw('secret', 'set', 'web', 'password', input=text)[0] == 0:
        show('watch', 'web', '--revision', '2')
    print('hosts have', serving(hosts))
    return not set(serving(hosts)) <= {"'old'", "'new'"}


main(scenario)
