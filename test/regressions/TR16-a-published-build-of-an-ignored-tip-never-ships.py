"""A push has a fix and then a commit outside `source.paths`. CI builds the tip, and `publish --wait` exits 0, but the fix never ships.
The tip's build has the fix, and must ship it, or be refused."""
from harness.rig import CONTROL, apply, main, show, write
from harness.trains import all_serve, commit, order, prepare, push, seen, service, tell


def scenario():
    first = prepare()
    apply(service(build=None, output=None, paths=['app']))
    order('publish', 'src/app', '-s', 'web', '--commit', seen(first), '--wait')
    fix = commit('fix', fix=1)
    if not CONTROL:
        write('src/NEWS', 'a fix\n')
        commit('news')
    code, _ = show('publish', 'src/app', '-s', 'web', '--commit', seen(push()), '--wait', '--timeout', '40s')
    arrived = all_serve('fix', 20)
    tell(fix)
    return code not in (2, 4) and not arrived


main(scenario)
