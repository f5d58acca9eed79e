"""Gives one node of each role in turn a lasting fault of its disk, which CASE names: frozen_disk, full_disk or read_only_disk.
Meanwhile a commit must go live, unless the node is a host, and a rollback must reach every host.
"""
import os, sys, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from harness.network import DISK_FAULTS, play, say
from harness.rig import CASE, need, until


def scenario(f):
    def land(version):
        commit = f.commit(version)
        f.push(), time.sleep(1), f.fw('thaw', 'app', '--ship-again', lines=0)
        return until(lambda: time.sleep(0.5) or f.where(commit)[0] == 'live', 60) or say('STUCK', f.where(commit))

    f.commit('first'), f.push(), f.apply(build='cp -r src out')
    broken = []
    for role in 'h1', 'leader', 's1', 'r1', 'follower', 'b1', 'b2':
        if role[0] == 'b' and CASE == 'frozen_disk':
            continue  # CO112
        need(land(f'before-{role}') and (role != 'h1' or land('with-h1')), 'no release without a fault')
        name = {'leader': f.roles()[0], 'follower': f.roles()[1]}.get(role, role)
        with DISK_FAULTS[CASE](f, name):
            f.fw('limits', 'set', '--host', str(3000 + len(role)), lines=0)
            if role == 'h1' or land(f'with-{role}'):
                f.fw('rollback', 'app', '--rollout', f.get('ListRollouts', limit=1)['rollouts'][0]['id'], '--reason', 'bad')
            if not f.all_serve(f'before-{role}', 60):
                broken.append(role), say('NOT BACK', f.served()), f.fw('hosts')
        f.rejoined(name) if name[0] == 'c' else time.sleep(3)
    return bool(broken)


play(scenario, stores=3, builders=2, disks='csrhb')
