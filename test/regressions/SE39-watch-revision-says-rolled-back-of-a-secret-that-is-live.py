"""A sound secret and bad settings fail together, and the secret then succeeds by itself. `watch --revision` of the secret says "Rolled back" and exits 3, even afterwards.
Right: it follows the change to its end."""
from harness.operations import fleet, secret, served, service, settle, ship
from harness.rig import CONTROL, apply, main, must_fw, need, show, until


def scenario():
    fleet()
    secret('old'), apply(service('A: good, PW: {secret: PW}')), ship('b1', before='if os.environ["A"] == "bad": sys.exit(1)')
    must_fw('freeze', 'web', '--reason', 'two changes')
    apply(service(f'A: {"fine" if CONTROL else "bad"}, PW: {{secret: PW}}'))
    need('revision 3' in secret('new').lower(), 'the secret is not revision 3')
    must_fw('thaw', 'web')
    need(until(lambda: all('PW=new' in text for text in served()), 90), 'the secret did not roll out'), settle(1)
    return show('watch', 'web', '--revision', '3', '--timeout', '15s')[0] == 3


main(scenario)
