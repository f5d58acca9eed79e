"""A program of 0.4.0 ($RELEASED) writes a pid file to its home. After the upgrade one host is off while a secret rolls out. When it returns it gives the same
build and settings a read-only home, and stays down. Right: it serves, as the others do. With CASE=new-host no secret is set, and a host joins the service."""
from harness.operations import AGENTS, released_fleet, secret, served, service, settle, ship, shut_down, start, upgrade_agents, upgrade_servers
from harness.rig import CASE, CONTROL, apply, main, must_fw, show, until

HOSTS = 'hosts: {tier: x}'


def join(host):
    must_fw('hosts', 'label', host, '--set', 'tier=x', '--reason', 'more load')


def scenario():
    released_fleet()
    late = CASE == 'new-host' and not CONTROL
    for host in AGENTS[:2 if late else 3]:
        join(host)
    apply(service(more=HOSTS)), secret('old'), apply(service(env='PW: {secret: PW}', more=HOSTS))
    ship('b1', before='open(os.environ["HOME"] + "/app.pid", "w").write(str(os.getpid()))'), upgrade_servers(), upgrade_agents()
    if late:
        join(AGENTS[2])
    else:
        shut_down(AGENTS[2]), must_fw('hosts', 'exclude', AGENTS[2], '--reason', 'repair')
        if not CONTROL:
            secret('new'), settle(6)
        start(AGENTS[2]), must_fw('hosts', 'include', AGENTS[2])
    everywhere = until(lambda: 'NOTHING' not in served() and len(set(served())) == 1, 25)
    show('status', 'web', lines=20)
    return not everywhere


main(scenario)
