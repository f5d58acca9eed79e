"""A commit changes a folder that `source.paths` lacks, and `apply` adds that folder while the builder is fetching the commit. It is ignored
by the former paths, and never ships. The git server holds the fetch until the file has been applied. The control applies it once the commit has been ignored.
"""
import os, subprocess, time

from harness.network import play, say
from harness.rig import CONTROL, must, need, run, until, write


def scenario(f):
    os.makedirs('repo/other'), write('repo/other/file', 'x'), must('git', 'init', '-q', '-b', 'work', 'repo')
    first = f.commit('v1')
    write('slow', f'#!/bin/sh\ntouch {f.dir}/fetching\nwhile [ -e {f.dir}/hold ]; do sleep 0.01; done\nexec "$@"\n', 0o755)
    subprocess.Popen(['git', 'daemon', '--export-all', f'--base-path={f.dir}', f'--listen={f.ip["operator"]}'],
                     env=os.environ | {'GIT_CONFIG_COUNT': '1', 'GIT_CONFIG_KEY_0': 'uploadpack.packObjectsHook', 'GIT_CONFIG_VALUE_0': f'{f.dir}/slow'})
    f.push(), f.apply()
    service = f.get('GetService', service='app')['service']
    service['source'] = {'repository': f'git://{f.ip["operator"]}/repo', 'buildCommand': 'cp -r src out', 'output': 'out', 'paths': ['other']}
    f.must('P1', 'ApplyService', service=service), f.do('where', first, '--wait', '60s', lines=0)
    for version in 'v2', 'v3', 'v4':  # The builder lists the services once a second, which may come between the order and its report.
        service['source']['paths'] = ['other']
        f.must('P1', 'ApplyService', service=service), time.sleep(3)
        os.remove('fetching'), write('hold', '')
        commit = f.commit(version)
        f.push()
        need(until(lambda: os.path.exists('fetching'), 20), 'no fetch began')
        if CONTROL:
            os.remove('hold'), until(lambda: f.where(commit)[0] == 'ignored', 20)  # noqa: B023
        service['source']['paths'] = ['other', 'src']
        f.must('P1', 'ApplyService', service=service), run('rm', '-f', 'hold')
        if not f.all_serve(version, 40):
            f.fw('where', commit, '--wait', '5s'), say('the paths are', f.get('GetService', service='app')['service']['source']['paths'], 'and hosts serve', f.served())
            need(f.where(commit)[0] == 'ignored', 'the commit is late for another reason')
            return True
        say(version, 'has shipped')
    return False


play(scenario, builders=1)
