"""Under 0.2.0 a release succeeded with a health path that redirects to /login, which answers 401. The new agent follows that, so after its next start the host serves nothing.
Right: a release that has succeeded serves on, as it does if the redirect leads to another host. Needs PREVIOUS."""
from harness.hosts import HOST, QUICK, agent, main, old_apply, old_fleet, ship, shut_down_host, upgrade_servers
from harness.rig import CONTROL, PREVIOUS, get, show, until, web, web_service


def scenario():
    old_fleet()
    login = 'https://login.example.com/' if CONTROL else '/login'
    web('build', handle=f'''
        if self.path == "/up": return self.say(302, "", Location={login!r})
        if self.path == "/login": return self.say(401, "sign in")''')
    old_apply(web_service(QUICK))
    ship('web', '1', cli=PREVIOUS)
    upgrade_servers()
    shut_down_host()
    agent()
    serves = until(lambda: get(HOST)[1] == '1', 35)
    print('The host serves:', bool(serves))
    show('status')
    return not serves


main(scenario)
