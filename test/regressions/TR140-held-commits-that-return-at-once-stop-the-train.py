"""Nine bad commits are held, and the sound ones between them are live. `apply` adds a `verify`, so all nine return at once. A sound commit that is
merged next is not live after 100 s. In the control the file stays as it is. CASE is how many seconds to wait."""
import json, time

from harness.builds import COPY, built_service, stage
from harness.rig import CASE, CONTROL, apply, await_live, main, merge, need, show, until, web, write


def scenario():
    _, file = built_service('if ls | grep -q bad; then exit 1; fi; ' + COPY, hold=True)
    web('src', '0')
    first = merge('Begin')
    apply(file)
    await_live(first)
    for i in range(1, 10):
        write(f'src/bad{i}', '')
        merge(f'bad{i}')
        web('src', str(i))
        await_live(merge(f'good{i}'))
    if not CONTROL:
        changed = json.loads(file)
        changed['source']['verify'] = 'true'
        apply(json.dumps(changed))
    time.sleep(5)
    web('src', 'last')
    last = merge('The last')
    need(until(lambda: stage(last), 20), 'the commit was not seen')
    code, _ = show('where', last, '--wait', (CASE or '100') + 's')
    show('status', 'web', lines=30)
    return code == 5


main(scenario)
