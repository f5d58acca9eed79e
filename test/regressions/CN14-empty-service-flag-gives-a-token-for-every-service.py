"""`token create --role deploy --service ""` drops the limit, and its holder can ship to every service.
Right: the empty value is refused."""
from harness.builds import service, serving, ship
from harness.connectors import operator
from harness.rig import CONTROL, apply, fw, main, show, start_fleet, web


def scenario():
    hosts = start_fleet()
    apply(service())
    ship('1')
    code, token = fw('token', 'create', '--role', 'deploy', '--service', 'blog' if CONTROL else '')
    if code:
        print(token)
        return False
    team = operator('blog-team', token)
    show('whoami', '--identity', team)
    web('theirs', "another team's")
    show('ship', 'theirs', '-s', 'web', '--identity', team)
    print('hosts serve', serving(hosts))
    return "another team's" in serving(hosts)


main(scenario)
