"""Two services use one login at one git server. The login loses its right to one repository, which then answers 403. The other service polls
once in 90 s, as one that has a webhook may. The builder soon suspects the login itself, and gives the only try of each half minute to the forbidden
repository, which polls more often. So the sound repository is never asked again, its commits never ship, and its status shows the other's error.
Right: the commit ships at the next poll. In the control the login keeps its right."""
import time

from harness.builds import service
from harness.outside import COPY, GitServer, reaches
from harness.rig import CONTROL, apply, await_live, git, main, merge, must, repository, show, start_fleet, web


def scenario():
    start_fleet(), repository()
    web('src', '1')
    first = merge('Begin')
    must('git', 'clone', '-q', '--bare', 'origin.git', 'other.git')
    server = GitServer(lambda login: None if login == 'bot:token' else 401)
    site = server.url.replace('//', '//bot:token@')
    apply(service(name='other', run={'command': 'sleep 600'}, source={'repository': site + '/other.git', 'build': COPY, 'output': 'out'}))
    apply(service(source={'repository': site + '/origin.git', 'build': COPY, 'output': 'out', 'poll': '90s'}))
    await_live(first)
    if not CONTROL:
        git('config', 'http.uploadpack', 'false', at='other.git')  # The server then answers 403.
    time.sleep(100)
    web('src', '2')
    second = merge('A sound change')
    live = reaches(second, ['live'], 200)
    print('the last answers of the server:', [status for _, _, status in server.requests[-12:]])
    show('where', second), show('status', 'web', lines=20)
    return not live


main(scenario)
