"""A program allows /admin only to its host's own addresses. Behind the http front a client from another network comes from such an address, and is let in.
Right: a remote client never seems to be the host. CASE=tcp uses that front."""
import http.client, time

from harness.hosts import QUICK, main, ship, small_fleet
from harness.rig import CASE, CONTROL, apply, must, web, web_service

CLIENT = '10.99.0.7'


def scenario():
    own = '10.1.0.31'
    for address in own, CLIENT:
        must('ip', 'address', 'add', address + '/32', 'dev', 'lo')
    small_fleet()
    web('build', handle=f'''
        if self.path == "/admin": return self.say(200 if self.client_address[0] in ("127.0.0.1", {own!r}) else 403, self.client_address[0])''')
    apply(web_service(QUICK, f', front: {"kernel" if CONTROL else CASE or "http"}').replace('":8080"', f'"{own}:8080"'))
    ship('web', '1')
    time.sleep(2)
    client = http.client.HTTPConnection(own, 8080, timeout=5, source_address=(CLIENT, 0))
    client.request('GET', '/admin')
    answer = client.getresponse()
    print(f'A client at {CLIENT} gets {answer.status}; the program saw {answer.read().decode()}')
    return answer.status == 200


main(scenario)
