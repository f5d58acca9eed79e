"""CI builds, and the service has `paths`. A sound commit's job fails for a reason outside them, and the next commit mends the pipeline's file.
`publish --wait` of its build exits with 0 and drops it, so the sound commit never ships. The control's first job never reports, and all goes live."""
from harness.builds import service, serving
from harness.rig import CONTROL, apply, main, merge, must_fw, repository, show, start_fleet, until, web


def scenario():
    hosts, origin = start_fleet(), repository()
    web('src', '1')
    first = merge('Begin')
    apply(service(source={'repository': origin, 'paths': ['version', 'app.py']}))
    web('out', '1')
    must_fw('publish', 'out', '-s', 'web', '--commit', first, '--wait')
    web('src', '2')
    sound = merge('A sound change')
    if not CONTROL:
        must_fw('publish', '-s', 'web', '--commit', sound, '--failed', 'the runner was lost')
    web('out', '2')
    code, _ = show('publish', 'out', '-s', 'web', '--commit', merge('Run the pipeline again'), '--wait', '--timeout', '40s')
    until(lambda: serving(hosts) == ['2'] * 3, 20)
    show('where', sound)
    print('hosts serve', serving(hosts))
    return code == 0 and serving(hosts) != ['2'] * 3


main(scenario)
