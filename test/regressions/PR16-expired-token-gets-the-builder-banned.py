"""A refused login is repeated without a pause. The repository's token expires, and the server has GitLab's documented rule: 30 failed logins from one address
within three minutes, with no success between them, ban it for an hour. Right: the builder slows down, so a token that is replaced after 45 s works at once."""
import time

from harness.outside import GitServer, follow, reaches
from harness.rig import CONTROL, await_live, main, merge, repository, show, start_fleet, web


def scenario():
    start_fleet(), repository()
    valid, failures, banned = ['bot:first-token'], [], []

    def gitlab(login):
        if banned:
            return 403
        if login in valid:
            return failures.clear()
        if login:
            failures.append(time.time())
            if len([t for t in failures if t > time.time() - 180]) >= 30:
                banned.append(time.time())
        return 401
    server = GitServer(gitlab)
    address = lambda login: server.url.replace('//', f'//{login}@') + '/origin.git'
    web('src')
    first = merge('Begin')
    follow(address(valid[0]))
    await_live(first)
    valid[0], expired = 'bot:second-token', time.time()
    time.sleep(3 if CONTROL else 45)
    print(len([r for r in server.requests if r[0] > expired]), 'requests since the token expired')
    follow(address(valid[0]))
    web('src', '2')
    live = reaches(merge('Change the prices'), ['live'], 30)
    show('status', 'web')
    if banned:
        print(f'the builder was banned {banned[0] - expired:.0f} s after the token expired')
    return bool(banned) and not live


main(scenario)
