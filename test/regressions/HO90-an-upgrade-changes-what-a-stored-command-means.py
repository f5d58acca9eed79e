"""A release of 0.3.0 has '$DATA' in single quotes, which that version filled in. After the upgrade its program starts on another, empty folder.
Right: it keeps its files. The control has double quotes. Needs RELEASED."""
import json, os

from harness.hosts import QUICK, ask, main, old_apply, old_fleet, serves_without_the_write, ship, shut_down_host, start, upgrade_servers
from harness.rig import CONTROL, PREVIOUS, need


def scenario():
    old_fleet()
    folder = '"$DATA/redis"' if CONTROL else "'$DATA/redis'"
    line = f'cd; mkdir -p {folder}; exec redis-server --port $PORT --bind 127.0.0.1 --dir {folder} --appendonly yes --appendfsync always'
    old_apply(f'name: db\nrun: {{command: {json.dumps(line)}, listen: ":6379", data: db, replace: stop-first}}\n' + QUICK)
    ship('db', '1', cli=PREVIOUS)
    need(ask('SET order-17 paid') == '+OK', 'Redis took no write')
    upgrade_servers(), shut_down_host(), start('h1')
    return serves_without_the_write() or ask('GET order-17') != 'paid'


main(scenario)
