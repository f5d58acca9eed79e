"""A checkout lacks what builds read from git. The manual tells a build to fetch its submodules, but the checkout has no remote, so `url = ../lib.git` is
looked for on the builder's disk. Right: `git submodule update --init` works as in a clone, here from a server that asks for no login.
CASE=lfs runs `git lfs pull`, which needs the remote too. CONTROL=1 has the build add the remote itself."""
from harness.builds import serving
from harness.outside import COPY, GitServer, follow, reaches
from harness.rig import CASE, CONTROL, git, main, merge, must, need, repository, run, show, start_fleet, web, write


def scenario():
    hosts, origin, server = start_fleet(), repository(), GitServer()
    web('src')
    if CASE == 'lfs':
        need(run('git', 'lfs', 'version')[0] == 0, 'git-lfs is not installed')
        git('lfs', 'install', '--local'), git('lfs', 'track', 'prices')
        write('src/prices', 'apples 3\n')
        address, fetch = 'file://' + origin, 'git lfs install --local; git lfs pull; cp prices version'
    else:
        must('git', 'init', '-q', '--bare', '-b', 'main', 'lib.git'), must('git', 'init', '-q', '-b', 'main', 'lib')
        write('lib/prices', 'apples 3\n')
        git('add', '-A', at='lib'), git('commit', '-qm', 'Begin', at='lib'), git('push', '-q', '../lib.git', 'main', at='lib')
        git('-c', 'protocol.file.allow=always', 'submodule', 'add', '../lib.git', 'lib')
        address, fetch = server.url + '/origin.git', 'git submodule update --init; cp lib/prices version'
    first = merge('Begin')
    must('git', 'clone', '-q', address, 'clone'), must('bash', '-ec', fetch, cwd='clone')
    need(open('clone/version').read() == 'apples 3\n', 'the command does not work in a clone')
    follow(address, (f'git remote add origin {address}; ' if CONTROL else '') + fetch + '; ' + COPY, submodules='omit', lfs='omit')
    need(reaches(first, ['live', 'failed', 'held'], 60), 'the commit was not judged')
    show('where', first)
    return serving(hosts) != ['apples 3'] * 3


main(scenario)
