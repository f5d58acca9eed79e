"""Whatever reads the agent's log goes away, as when journald is stopped. Right: the agent lives on, and the host serves and switches."""
import os, signal, subprocess, time

from harness.rig import CONTROL, apply, get, main, must_fw, processes, show, start_fleet, web, web_service

def scenario():
    hosts = start_fleet()
    (dev,) = processes('dev')
    pid, args = next((pid, args) for pid, args in processes('agent').items() if any(hosts[0] in word for word in args))
    env = dict(pair.split('=', 1) for pair in open(f'/proc/{pid}/environ').read().split('\0') if pair)
    os.kill(dev, signal.SIGSTOP), os.kill(pid, signal.SIGKILL), time.sleep(0.5)
    agent = subprocess.Popen(args, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    web('v1'), web('v2', '2'), apply(web_service('rollout: {waves: [100], bake: 1s, deadline: 30s}')), must_fw('ship', 'v1', '-s', 'web')
    if not CONTROL:
        agent.stdout.close()
    show('ship', 'v2', '-s', 'web')
    print('the agent exited with', agent.poll(), 'and its host answers', answer := get(hosts[0])[:2])
    os.kill(dev, signal.SIGCONT)
    return answer != (200, '2')

main(scenario)
