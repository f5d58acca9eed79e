#!/usr/bin/python3 -B
"""A new service's canaries serve its first build, and then refuse clients while the other hosts bake it. Right: a host that has served goes on serving."""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '../../regressions'))
from harness.rig import PYTHON, apply, get, main, merge, need, repository, start_fleet, until, web  # type: ignore[import-not-found]


def scenario() -> bool:
    hosts, origin = start_fleet(), repository()
    web('src/site'), merge('First light')
    apply(f'name: web\nrun: {{command: {PYTHON} app.py, listen: ":8080"}}\nsource: {{repository: {origin}, build: cp -r site out, output: out}}\n'
          'rollout: {waves: [100], bake: 5s, canary: {hosts: {region: [us-east, eu-west]}, group_size: 2}}')
    canary = until(lambda: next((host for host in hosts if get(host)[0] == 200), None), 60)
    need(canary, 'nothing serves')
    return bool(until(lambda: get(canary)[0] != 200, 30))


main(scenario)
