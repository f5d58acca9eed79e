"""Merges, holds, frees and reverts commits at random in a service with `paths`, while controllers, stores and the builder are
paused. Each commit adds a file, and hosts answer with their files. It checks `where`, the forge's statuses and the webhooks against those answers.
CASE is the seed."""
import json, os, random, signal, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from harness.builds import service, stage
from harness.connectors import Receiver, call, github
from harness.rig import CASE, CONTROL, apply, await_live, fw, get, git, main, merge, processes, repository, run, show, start_fleet, until, web, write

FILES = 'self.say(200, json.dumps(sorted(os.listdir("f")))); return'


def scenario():
    dice = random.Random(CASE)
    hosts, origin, hooks = start_fleet(), repository(), Receiver()
    forge, statuses = github()
    web('src/app', '1', FILES, 'import json')
    write('src/app/f/base', '')
    first = merge('Begin')
    apply(service(notify=[hooks.url], rollout={'waves': [30, 100], 'bake': '500ms'}, source={
        'repository': origin, 'build': 'if ls app/f | grep -q bad; then exit 1; fi; cp -r app out', 'output': 'out', 'paths': ['app'],
        'on_culprit': 'revert', 'revert_after': '8s', 'forge': forge}))
    await_live(first)
    commits, held, ever, faults, over = {}, {}, set(), [], threading.Event()

    def files():
        return [set(json.loads(text)) for code, text, _ in map(get, hosts) if code == 200]

    def watch():
        while not time.sleep(0.1):
            holds = dict(held)
            for served in files():
                ever.update(served)
                faults.extend(f'{name} is served while held' for name in served if holds.get(name) and held.get(name) == holds[name])

    def pause():
        while not over.wait(dice.uniform(3, 9)):
            role = dice.choice(['controller', 'controller', 'builder', 'store', 'relay'])
            pid = dice.choice([pid for pid, args in processes(role).items() if args[1] == role])
            os.kill(pid, signal.SIGSTOP)
            hooks.up = dice.random() < 0.7
            time.sleep(dice.uniform(1, 7))
            os.kill(pid, signal.SIGCONT)
        hooks.up = True

    def push():
        while run('git', '-C', 'src', 'push', '-q', 'origin', 'main')[0]:
            git('pull', '-q', '--rebase', 'origin', 'main')
        return git('rev-parse', 'HEAD')
    threading.Thread(target=watch, daemon=True).start()
    if not CONTROL:
        threading.Thread(target=pause, daemon=True).start()
    reverted, end = set(), time.time() + 170
    while time.time() < end:
        act = dice.choices(['good', 'bad', 'docs', 'hold', 'free', 'revert', 'ask'], [8, 1, 2, 4, 2, 1, 6])[0]
        sound = [name for name in commits if 'good' in name and name not in reverted]
        if act in ('good', 'bad', 'docs'):
            name = f'{act}{len(commits)}'
            write(f'src/{"docs" if act == "docs" else "app/f"}/{name}', name)
            git('add', '-A')
            git('commit', '-qm', name)
            commits[name] = push()
        elif act == 'hold' and sound and sound[-1] not in held:
            until(lambda: stage(commits[sound[-1]]), 1)  # noqa: B023
            code = fw('hold', commits[sound[-1]], '--reason', 'not yet')[0]
            if code in (0, 5):
                held[sound[-1]] = code == 0 and time.time()
        elif act == 'free' and held:
            name = dice.choice(sorted(held))
            held[name] = False
            if fw('free', commits[name])[0] == 0:
                del held[name]
        elif act == 'revert' and sound:
            name = dice.choice(sound[-4:])
            git('revert', '--no-edit', commits[name])
            reverted.add(name), held.pop(name, None), push()
        elif act == 'ask' and sound:
            name = dice.choice(sound[-8:])
            if stage(commits[name]) == 'live' and not all(name in served for served in files()):
                faults.append(f'{name} is called live, and a host lacks it')
        time.sleep(dice.uniform(0, 0.8))
    over.set()
    time.sleep(8)
    for name in list(held):
        del held[name]
        fw('free', commits[name])
    wanted = {'base'} | {name for name in commits if 'good' in name} - reverted
    if not until(lambda: files() == [wanted] * 3, 100):
        faults.append(f'hosts differ from the branch in {[served ^ wanted for served in files()]}')
        show('status', 'web', lines=30), show('commits', 'web', '--limit', '60', lines=60)
    expected = lambda name: ('ignored', None) if 'docs' in name else ('live', 'success') if name in wanted else ('reverted', 'failure')
    wrong = lambda: [(name, found) for name, id in commits.items() if (found := (stage(id), statuses.get(id, {}).get('state'))) != expected(name)]
    if not until(lambda: not wrong(), 80):
        faults.append(f'where and the forge say {wrong()}')
    faults.extend(f'{name} was served' for name in ever if 'bad' in name)
    faults.extend(f'{hook["culprit"]["subject"]} was blamed' for _, hook in hooks.of('commit.blamed') if 'bad' not in hook['culprit']['subject'])
    ended = {r['id'] for r in call('Control/ListRollouts', {'service': 'web', 'limit': 1000})[1]['rollouts'] if 'ending' in r}
    if not until(lambda: ended <= {hook.get('rollout', {}).get('id') for _, hook in hooks.taken}, 70):
        faults.append('an ending had no webhook')
    print(len(commits), 'commits,', len(ended), 'rollouts,', len(hooks.of('commit.held')), 'holds;', sorted(set(faults)))
    return bool(faults)


main(scenario)
