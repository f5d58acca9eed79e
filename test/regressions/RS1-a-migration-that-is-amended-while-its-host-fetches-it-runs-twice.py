"""A migration's rollout has begun, and its host does not have the build yet. The commit is amended, and the force push is accepted. The host then runs the commit that
has left the branch, and the amended one straight after it. Nobody is asked. Its build has the commit's id in it, as `go build` does by default.
Right: it runs once, unless a person says otherwise. The control amends the commit after its run."""
import json
import os
import signal
import time

from harness.operations import AGENTS, fleet, idle, pids
from harness.operator import RUNS, migrate, runs, until_accepted
from harness.rig import CONTROL, apply, await_live, git, main, need, repository, show, until, write


def scenario():
    fleet(), write(RUNS, '', 0o666)
    source = {'repository': repository(), 'build': 'mkdir out; cp migrations/run.sh out/; git rev-parse HEAD >out/revision', 'output': 'out', 'poll': '500ms',
              'paths': ['migrations']}
    first = migrate('m1')
    apply(f'name: schema\nhosts: {{region: us-east}}\nsource: {json.dumps(source)}\nrun: {{command: sh run.sh, once: true}}\n'), await_live(first)
    agent = pids(AGENTS[0])[0]
    os.kill(agent, signal.SIGSTOP)  # This stands for a large build, or a slow link.
    second = migrate('m2')
    need(until(lambda: not idle('schema'), 30), 'no rollout began')
    if CONTROL:
        os.kill(agent, signal.SIGCONT), await_live(second)
    git('commit', '-q', '--amend', '-m', 'm2', '-m', 'A better description.'), git('push', '-q', '--force', 'origin', 'main')
    until_accepted('accept', 'schema', git('rev-parse', 'HEAD'), '-m', 'reworded'), time.sleep(2)
    os.kill(agent, signal.SIGCONT)
    twice = until(lambda: runs().count('m2') > 1, 15)
    print('these have run:', runs()), show('commits', 'schema')
    return twice


main(scenario)
