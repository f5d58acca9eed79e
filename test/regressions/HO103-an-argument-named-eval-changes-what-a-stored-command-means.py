"""A command like `deno eval '... $PORT ...'` runs under the last release. After the upgrade and a reboot the variable is no longer filled in, and the
service is down. CASE=env: `env -i sh -c '... $PORT'`. Right: it runs as before, as in the control, where the subcommand is `run`."""
import json

from harness.hosts import HOST, QUICK, agent, main, servers, ship, shut_down_host, start, upgrade_servers
from harness.rig import CASE, CONTROL, PYTHON, RELEASED, get, must, need, show, until, web, web_service, write


def scenario():
    need(RELEASED, 'set RELEASED to the binary of the last release')
    servers(RELEASED)
    agent(binary=RELEASED, cli=RELEASED)
    web('build', before='os.environ["PORT"] = sys.argv[2].removeprefix("port = ")')
    command = f"{PYTHON} app.py {'run' if CONTROL else 'eval'} 'port = $PORT'"
    if CASE == 'env' and not CONTROL:
        command = f"env -i /bin/sh -c 'exec {PYTHON} app.py run $PORT'"
    write('service.yaml', web_service(QUICK).replace(f'{PYTHON} app.py', json.dumps(f'cd . && exec {command}')))
    must(RELEASED, 'apply', 'service.yaml')
    ship('web', '1', cli=RELEASED)
    need(get(HOST)[0] == 200, 'it does not run under the last release')
    upgrade_servers()
    shut_down_host()
    start('h1')
    back = until(lambda: get(HOST, timeout=1)[0] == 200, 25)
    print('It serves again' if back else 'It is still down after 25 s')
    show('logs', 'program', 'web', 'h1', lines=3)
    show('apply', 'service.yaml')
    return not back


main(scenario)
