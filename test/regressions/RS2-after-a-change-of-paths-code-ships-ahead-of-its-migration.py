"""A commit has a migration in a folder that `source.paths` lacks, and the next has code that needs it. `web` comes after `schema`, and is frozen. Another commit follows, and the
folder is added to the paths. Only that newest commit now waits for a run, so after a thaw `web` ships the code although the migration has not run.
With CASE=amend the commit that waits is reworded by a force push. Its successor is ignored, so nothing waits any more.
Right: `web` waits until the migration has run, or a person has said that it need not. The control has neither the further commit nor the force push."""
import json
import time

from harness.operations import ever, expect, fleet
from harness.operator import RUNS, following, migrate, push, runs, until_accepted
from harness.rig import CASE, CONTROL, apply, fw, git, main, merge, must_fw, need, repository, show, until, write


def services(origin, *paths):
    source = {'repository': origin, 'build': 'mkdir out; cat migrations/* $(ls more/* || true) >out/run.sh', 'output': 'out', 'poll': '500ms', 'paths': paths}
    return (f'name: schema\nhosts: {{region: us-east}}\nsource: {json.dumps(source)}\nrun: {{command: sh run.sh, once: true}}\n---\n'
            + following(origin, more='after: [schema]', paths=['app']))


def scenario():
    fleet(), write(RUNS, '', 0o666)
    origin = repository()
    migrate('m1'), push('c1'), apply(services(origin, 'migrations')), expect('c1')
    must_fw('freeze', 'web', '-m', 'until the paths are right')
    write('src/more/run.sh', f'echo m2 >>{RUNS}\n')
    merge('m2')
    head = push('c2')
    if not CONTROL and CASE != 'amend':
        write('src/README', 'a page')
        head = merge('Edit a page')
    need(until(lambda: 'ignored' in fw('where', head)[1], 20), 'the commit was not ignored')
    time.sleep(2), apply(services(origin, 'migrations', 'more')), time.sleep(5)
    if not CONTROL and CASE == 'amend':
        git('commit', '-q', '--amend', '-m', 'c2, reworded'), git('push', '-q', '--force', 'origin', 'main')
        for name in ('schema', 'web'):
            until_accepted('accept', name, git('rev-parse', 'HEAD'), '-m', 'reworded')
    must_fw('thaw', 'web')
    shipped = ever('c2', 15)
    print('web has c2:', shipped, 'and these have run:', runs()), show('commits', 'schema')
    return shipped and 'm2' not in runs()


main(scenario)
