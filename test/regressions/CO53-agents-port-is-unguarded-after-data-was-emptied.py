"""--data is emptied under a running agent, and the host recovers. A program that starts afterwards can take the agent's port while that restarts, and the agent then cannot start.
Right: the bind is refused, as it was before. The mark of the folder's format is spared, since HO6 would hide this."""
import os, shutil, time

from harness.hosts import HOST, QUICK, main, nodes, ship, small_fleet, start, stop
from harness.rig import CONTROL, apply, get, web, web_service


def scenario():
    small_fleet()
    web('build', handle=f'''
        if self.path == "/bind":
            import socket
            try: H.held = socket.create_server(("{HOST}", 7400))
            except OSError as e: return self.say(200, os.strerror(e.errno))
            return self.say(200, "bound")''')
    apply(web_service(QUICK))
    ship('web', '1')
    if not CONTROL:
        for name in os.listdir('h1/data'):
            shutil.rmtree(f'h1/data/{name}', ignore_errors=True)
    time.sleep(15)
    ship('web', '2')
    stop('h1')
    print("The program's bind of the agent's port:", result := get(HOST, '/bind')[1])
    start('h1')
    time.sleep(5)
    print("The agent's exit code:", nodes['h1'][0].poll())
    return result == 'bound'


main(scenario)
