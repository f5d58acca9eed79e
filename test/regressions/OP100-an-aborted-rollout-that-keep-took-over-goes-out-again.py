"""The train's rollout is baking when the controllers are lost, and `keep --thaw` takes it over. An operator aborts it. The service is not frozen, and the same commit goes out again at once.
Right: it is frozen, as after any abort of the train's rollout. The control leaves the restore out. With CASE=gate the rollout is that of a later stage."""
import shutil, time

from harness.operations import backup, build, expect, fleet, restore, served, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, merge, repository, show, until


def scenario():
    fleet()
    gate = CASE == 'gate'
    more = 'stages: [{name: first, hosts: {region: us-east}}, {name: rest}]' if gate else f'source: {{repository: "{repository()}", build: "cp -r app out", output: out, poll: 1s}}'

    def release(version):
        if gate:
            return ship(version, '--detach')
        shutil.copytree(build(version), 'src/app', dirs_exist_ok=True), merge(version)

    if not gate:
        release('b1')
    apply(service(more=more))
    if gate:
        release('b1')
    expect('b1'), apply(service(more=more, bake='25s')), backup(), release('b2'), expect('b2', ended=False)
    if not CONTROL:
        restore(), show('keep', '--thaw')
    show('abort', 'web', '--reason', 'it looks bad')
    until(lambda: served()[1] == 'b1', 10)
    again = until(lambda: served()[1] == 'b2' or time.sleep(0.3), 45)
    tell('later'), show('history', 'web')
    return bool(again)


main(scenario)
