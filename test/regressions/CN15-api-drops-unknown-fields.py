"""The JSON API drops fields that it does not know. CreateToken with "service" for "services" gives a token for every service. CASE=hosts: a selector is lost.
Right: a request with an unknown field is refused, as it is in a service file and in binary."""
from harness.builds import service, serving, ship
from harness.connectors import call, operator
from harness.rig import CASE, CONTROL, apply, main, show, start_fleet, web


def scenario():
    hosts = start_fleet()
    if CASE == 'hosts':
        selector = {'labels': {'region': {'anyOf': ['eu-west']}}} if CONTROL else {'region': 'eu-west'}
        print(answer := call('Control/ApplyService', {'key': 'a', 'service': {'name': 'web', 'run': {'command': ['sleep', '600']}, 'hosts': selector}}))
        return answer[0] == 200 and answer[1]['hostCount'] != 1
    apply(service())
    ship('1')
    limit = {'services': ['blog']} if CONTROL else {'service': 'blog'}
    status, answer = call('Control/CreateToken', {'key': 'token-1', 'role': 'ROLE_DEPLOY', **limit})
    if status != 200:
        print(status, answer)
        return False
    team = operator('blog-team', answer['token'])
    show('whoami', '--identity', team)
    web('theirs', "another team's")
    show('ship', 'theirs', '-s', 'web', '--identity', team)
    print('hosts serve', serving(hosts))
    return "another team's" in serving(hosts)


main(scenario)
