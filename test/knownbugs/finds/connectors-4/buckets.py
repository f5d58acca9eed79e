"""A fleet of separate processes, as in the guide, whose two stores have buckets in versitygw."""
from lib import *


class Fleet:
    def __init__(self):
        self.commands, self.running, self.hosts = {}, {}, [f'127.0.7.3{i}' for i in (1, 2, 3)]
        must_fw('fleet', 'create', '--dir', 'keys', *[f'--controller=c{i}=r{i}=127.0.7.{i}:7400' for i in (1, 2, 3)])
        os.environ.update(FLEETWAVE_IDENTITY=os.path.abspath('keys/admin'), AWS_ACCESS_KEY_ID='test', AWS_SECRET_ACCESS_KEY='testtest',
                          AWS_EC2_METADATA_DISABLED='true')
        for i in (1, 2, 3):
            self.add('controller', f'c{i}', i)
        for i in (1, 2):
            os.makedirs(f's3-{i}/builds')
            self.commands[f'bucket{i}'] = ['versitygw', '--access', 'test', '--secret', 'testtest', '--port', f'127.0.0.1:900{i}', '--quiet',
                                           'posix', os.path.abspath(f's3-{i}')]
            self.start(f'bucket{i}')
            self.enrol('store', f's{i}', 10 + i, f'r{i}', '--bucket', f's3://builds?region=us-east-1&endpoint=http://127.0.0.1:900{i}&use_path_style=true')
            self.enrol('relay', f'relay{i}', 20 + i, f'r{i}')
        for i in (1, 2, 3):
            self.enrol('agent', f'h{i}', 30 + i, f'r{1 + i % 2}', '--bind', f'127.0.7.3{i}', '--trust-programs')
        self.enrol('builder', 'b1', 41, 'r1', '--trust-committers')
        need(until(lambda: '3 of 3 are present' in fw('doctor')[1], 60), 'the fleet did not start')

    def enrol(self, role, name, number, region, *flags):
        which = ['--role', 'host', '--any-host'] if role == 'agent' else ['--role', role, '--name', name]
        ask = lambda: subprocess.run([BINARY, 'token', 'create', *which], capture_output=True, text=True).stdout.strip()
        self.add(role, name, number, '--token', until(ask, 60), '--name', name, '--advertise', f'127.0.7.{number}:7400', '--region', region, *flags)

    def add(self, role, name, number, *flags):
        self.commands[name] = [BINARY, role, '--identity', f'keys/{name}', '--data', f'data/{name}', '--listen', f'127.0.7.{number}:7400', *flags]
        self.start(name)

    def start(self, name):
        self.running[name] = subprocess.Popen(self.commands[name], stdout=open(f'{name}.log', 'a'), stderr=subprocess.STDOUT)

    def kill(self, name):
        self.running[name].kill()
        self.running[name].wait()
