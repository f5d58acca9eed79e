"""A store's bucket cannot be reached for 45 s. Every build is then counted in store_damaged_total, whose alert says to replace the disk. It needs versitygw and nft.
Right: only store_failures_total rises."""
import os, shutil, subprocess, time

from harness.operations import STORES, commands, fleet, lose, monitor, service, ship, start
from harness.rig import CONTROL, apply, get, main, must, need, run, until


def scenario():
    fleet()
    store = STORES[1]
    need(shutil.which('versitygw'), 'versitygw is not on PATH')
    os.makedirs('s3/builds')
    subprocess.Popen(['versitygw', '--access', 'test', '--secret', 'testtest', '--port', '127.0.0.1:9000', '--quiet', 'posix', os.path.abspath('s3')], stdout=subprocess.DEVNULL)
    need(until(lambda: get('127.0.0.1', port=9000)[0], 20), 'the S3 server did not start')
    os.environ.update(AWS_ACCESS_KEY_ID='test', AWS_SECRET_ACCESS_KEY='testtest', AWS_EC2_METADATA_DISABLED='true')
    commands[store] += ['--bucket', 's3://builds?region=us-east-1&endpoint=http://127.0.0.1:9000&use_path_style=true']
    lose(store), start(store)
    apply(service()), ship('b1'), ship('b2'), time.sleep(5)
    if not CONTROL:
        must('nft', '-f', '-', input='table ip t {\nchain out {\ntype filter hook output priority 0;\ntcp dport 9000 reject with tcp reset\n}\n}\n')
    time.sleep(45), run('nft', 'delete table ip t'), time.sleep(10)
    print(damaged := next(line for line in monitor(store, '/metrics')[1].splitlines() if line.startswith('fleetwave_store_damaged_total')))
    return not damaged.endswith(' 0')


main(scenario)
