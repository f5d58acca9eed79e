"""A file of git's is written by hand. The builder puts a checkout's tags into .git/packed-refs, which a repository with reftables ignores. Those are to be
the default of git 3, and `feature.experimental` or `init.defaultRefFormat` gives them today. It needs git 2.47 or later somewhere on PATH.
Right: `git describe --tags --always` gives the tag. CONTROL=1 has the same git with its old format."""
import os, re

from harness.builds import serving
from harness.outside import COPY, commit, follow
from harness.rig import CONTROL, await_live, git, main, must, need, repository, start_fleet, web, write


def scenario():
    version = lambda git: [int(n) for n in re.findall(r'\d+', must(git, 'version'))[:2]]
    new = [folder for folder in os.environ['PATH'].split(':') if os.path.exists(folder + '/git') and version(folder + '/git') >= [2, 47]]
    need(new, 'there is no git 2.47 or later on PATH')
    write('gitconfig', f'[init]\ndefaultRefFormat = {"files" if CONTROL else "reftable"}\n')  # It stands for /etc/gitconfig.
    hosts = start_fleet(env=os.environ | {'PATH': new[0] + ':' + os.environ['PATH'], 'GIT_CONFIG_SYSTEM': os.path.abspath('gitconfig')})
    origin = repository()
    web('src')
    first = commit('Begin')
    git('tag', '-a', '-m', 'Release', 'v2.4.0'), git('push', '-q', 'origin', 'v2.4.0', 'main')
    follow(origin, 'git describe --tags --always > version; ' + COPY)
    await_live(first)
    print('hosts serve', serving(hosts))
    return serving(hosts) != ['v2.4.0'] * 3


main(scenario)
