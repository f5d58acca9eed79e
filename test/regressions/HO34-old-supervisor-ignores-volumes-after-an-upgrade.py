"""A host has the new agent, with --volumes, and still a supervisor of 0.2.0. A service gets its first run.data, which is made inside --data; emptying that deletes it.
Right: a new folder is made under --volumes, or the start waits for a new supervisor. Needs PREVIOUS."""
import os

from harness.hosts import (
    agent, ask, empty, main, old_apply, old_fleet, redis_service, serves_without_the_write, ship, shut_down_host, start, stop, upgrade_servers,
)
from harness.rig import CONTROL, PREVIOUS, apply, must, must_fw, need


def scenario():
    old_fleet()
    old_apply(redis_service().replace('$DATA', '$HOME').replace('data: db, ', ''))
    ship('db', '1', cli=PREVIOUS)
    upgrade_servers()
    shut_down_host() if CONTROL else stop('h1')
    os.mkdir('big')
    agent('--volumes', os.path.abspath('big'))
    apply(redis_service())
    must_fw('watch', 'db', '--revision', '2', timeout=500)
    need(ask('SET order-17 paid') == '+OK', 'Redis took no write')
    print('Its files are in', must('find', 'big', 'h1/data/volumes', '-name', 'appendonlydir'))
    shut_down_host()
    empty('h1/data')
    start('h1')
    return serves_without_the_write()


main(scenario)
