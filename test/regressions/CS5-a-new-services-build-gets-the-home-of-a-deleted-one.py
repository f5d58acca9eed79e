"""Part of U41. A service's builds keep a token and a cached object in $HOME, on a builder with --build-user. While that builder is down, the service is deleted, and one of the same
name is made for another repository. Its build reads the token, and ships the deleted service's object as its own. Right: it starts with an empty home, as it does if the builder was up.
CONTROL=1 leaves the builder up.
"""
import os
import time

from harness.operations import commands, fleet, start, stop
from harness.rig import CONTROL, apply, get, git, main, merge, must, must_fw, need, repository, until, web, write

BUILD = 'test -f ~/object || cp object ~; mkdir out; cp app.py out; cat ~/object ~/.token > out/version'


def file(name, origin, build):
    return (f'name: {name}\nsource: {{repository: {origin}, output: out, poll: 500ms, build: "{build}"}}\n'
            'run: {command: /usr/bin/python3 -S app.py, listen: ":8080", drain: 1s, health: {http: /up}}\nrollout: {waves: [100], bake: 0s}\n')


def serves():
    status, text, _ = get('127.74.0.11')
    return status == 200 and text


def scenario():
    fleet()
    builders = [name for name in commands if commands[name][0] == 'builder']
    stop(*builders)
    args = commands[builders[0]]
    os.mkdir('builder'), os.chmod('builder', 0o711)
    args[args.index('--data') + 1] = os.path.abspath('builder')
    args += ['--build-user', 'nobody']
    start(builders[0])

    origin = repository()
    web('src'), write('src/object', 'first-object '), merge('first')
    apply(file('web', origin, f'printf first-token > ~/.token; {BUILD}'))
    need(until(serves, 60), 'the first service did not ship: ' + must_fw('status'))
    if not CONTROL:
        stop(builders[0])
    must('git', 'init', '-q', '--bare', '-b', 'main', 'second.git'), git('remote', 'set-url', 'origin', os.path.abspath('second.git'))
    git('checkout', '-q', '--orphan', 'second'), git('branch', '-q', '-M', 'main')
    write('src/object', 'second-object '), merge('second')
    must_fw('delete', 'web', '-m', 'it is over')
    need(until(lambda: not serves(), 30), 'the first service did not stop')
    time.sleep(5)
    apply(file('web', os.path.abspath('second.git'), f'touch ~/.token; {BUILD}'))
    if not CONTROL:
        start(builders[0])
    need(answer := until(serves, 60), 'the second service did not ship')
    print('the second service serves:', answer)
    return 'first' in answer


main(scenario)
