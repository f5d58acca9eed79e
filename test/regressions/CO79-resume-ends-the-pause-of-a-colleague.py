"""Two operators pause one rollout for different reasons. One of them resumes it, is told nothing, and every host gets the build.
The control does the same with `freeze` and `thaw`."""
from harness.rig import CONTROL, main, must_fw, need, until
from harness.trains import all_serve, begin, ever, land, order, refused


def scenario():
    begin(rollout={'waves': [30, 100], 'bake': '4s'})
    token = must_fw('token', 'create', '--role', 'deploy').split()[0]
    must_fw('login', 'colleague', '--token', token, '--identity', 'colleague')
    stop, go = ('freeze', 'thaw') if CONTROL else ('pause', 'resume')
    if not CONTROL:
        land('harmful', harm=1)
        need(until(lambda: ever(lambda files: 'harm' in files), 30), 'no first wave')
    order(stop, 'web', '--reason', 'network maintenance')
    order(stop, 'web', '--reason', 'it corrupts orders', '--identity', 'colleague')
    if CONTROL:
        land('harmful', harm=1)
    return not refused(go, 'web') and all_serve('harm', 20)


main(scenario)
