"""Polling costs grow with the repository and with the number of services. `git ls-remote --heads PATTERN` has the server send every branch, and each service polls
for itself. Here five services follow one idle repository with 10,000 branches. Right: an idle builder takes under 1 Mbit/s. CONTROL=1 has one branch."""
import time

from harness.builds import service
from harness.outside import COPY, GitServer
from harness.rig import CONTROL, apply, await_live, main, merge, repository, start_fleet, web, write


def scenario():
    start_fleet()
    origin, server = repository(), GitServer()
    web('src')
    first = merge('Begin')
    if not CONTROL:
        write(origin + '/packed-refs', ''.join(f'{first} refs/heads/feature/ticket-{n:05}-some-words\n' for n in range(10000)))
    address = server.url + '/origin.git'
    for n in range(5):
        apply(service(name=f'part-{n}', run={'command': 'sleep 9999'}, source={'repository': address, 'build': COPY, 'output': 'out'}))
    await_live(first)
    sent, requests = server.sent, len(server.requests)
    time.sleep(20)
    rate, polls = (server.sent - sent) / 20, [r[1] for r in server.requests[requests:]].count('GET')
    print(f'idle for 20 s: {polls} polls, {rate * 20 / polls:.0f} bytes each, {rate * 8 / 1e6:.1f} Mbit/s, or {rate * 86400 / 1e9:.0f} GB a day before compression')
    return rate * 8 > 1e6


main(scenario)
