"""A build prints lines of Japanese. `logs build` replaces the characters that lie across two of its reads. Right: the text as it was written.
The control prints ASCII."""
import json, time

from harness.builds import built_service
from harness.rig import CONTROL, apply, await_live, main, merge, must_fw, need, web, write


def scenario():
    line = 'x' * 60 if CONTROL else '試験に合格しました' * 7
    hosts, file = built_service('cat report; mkdir out; cp app.py version out/')
    web('src')
    write('src/report', (line + '\n') * 1000)
    first = merge('Begin')
    apply(file)
    await_live(first)
    time.sleep(2)
    plain = must_fw('logs', 'build', first)
    joined = ''.join(json.loads(one)['text'] for one in must_fw('logs', 'build', first, '--json').splitlines())
    need(line in plain, 'there is no log')
    print(f'of 1000 lines, {plain.count(line)} are whole, and {joined.count(line)} with --json')
    print([one for one in joined.splitlines() if one != line][:2])
    return min(plain.count(line), joined.count(line)) < 1000


main(scenario)
