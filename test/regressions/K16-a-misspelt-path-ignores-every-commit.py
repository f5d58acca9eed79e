"""`source.paths` names a folder that the repository does not have. Every commit is ignored, `where --wait` exits 0, and nothing says why.
The file must be refused, or the commit ship, or `status` name the path."""
from harness.rig import CONTROL, main, show, until, write
from harness.trains import commit, prepare, push, served, service, stage


def scenario():
    first = prepare()
    write('service.yaml', service(paths=['app' if CONTROL else 'apps']))
    code, said = show('apply', 'service.yaml')
    if code != 0:
        return False
    until(lambda: stage(first) == 'live', 30)
    commit('fix', fix=1)
    code, _ = show('where', push(), '--wait', '30s')
    said += show('status')[1] + show('status', 'web', lines=30)[1]
    return code == 0 and 'fix' not in served() and 'apps' not in said


main(scenario)
