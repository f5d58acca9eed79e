"""If source.output is a link to a file, as `server -> server-1.2`, the file ships under the target's name, so `./server` never starts. `ship server` keeps the name.
Right: the build has the file that the service names."""
import json, time

from harness.builds import built_service, stage
from harness.rig import CONTROL, apply, main, merge, must_fw, need, until, write


def scenario():
    hosts, file = built_service(f'{"cp" if CONTROL else "ln -s"} server-1.2 server', {'command': './server'}, output='server')
    write('src/server-1.2', '#!/bin/sh\nexec sleep 600\n', 0o755)
    first = merge('Begin')
    apply(file)
    ending = lambda: [r['ending'] for r in json.loads(must_fw('history', '--json'))['rollouts'] if r.get('ending')]
    need(until(lambda: ending() or stage(first) == 'failed' or time.sleep(0.5), 120), 'nothing ended')
    print(endings := ending())
    return 'no such file' in json.dumps(endings)


main(scenario)
