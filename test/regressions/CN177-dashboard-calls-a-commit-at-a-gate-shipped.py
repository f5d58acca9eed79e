"""A commit is held, and a later one goes through both stages without it. It is then freed, and waits at the second stage's gate, on one host of three.
The dashboard's table has it in green as "Shipped". Right: "At gate", as in the control, where it is merged after the other."""
import json, re, shutil, subprocess

from harness.builds import COPY, built_service, serving, stage
from harness.rig import BINARY, CONTROL, apply, await_live, fw, main, merge, must_fw, need, show, until, web, write


def table():
    dashboard = subprocess.Popen([BINARY, 'dashboard', '--json'], stdout=subprocess.PIPE, text=True)
    link = json.loads(dashboard.stdout.readline())['link']
    browser = subprocess.Popen(['sh', '-c', 'exec chromium --headless --no-sandbox --disable-gpu --user-data-dir=browser --remote-debugging-pipe "$0" 3<&0 4>&1 >&2',
                                link], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)

    def ask(method, session=None, **params):
        browser.stdin.write(json.dumps({'id': 1, 'method': method, 'params': params} | ({'sessionId': session} if session else {})).encode() + b'\0')
        while (answer := json.loads(b''.join(iter(lambda: browser.stdout.read(1) or b'\0', b'\0')))).get('id') != 1:
            pass
        return answer.get('result', {})
    page = until(lambda: [t for t in ask('Target.getTargets')['targetInfos'] if 'Fleetwave' in t['title']], 60)
    need(page, 'the dashboard did not open')
    session = ask('Target.attachToTarget', targetId=page[0]['targetId'], flatten=True)['sessionId']
    ask('Page.navigate', session, url=page[0]['url'].split('?')[0] + '?service=web')
    read = lambda: ask('Runtime.evaluate', session, expression='document.getElementById("commits")?.innerText').get('result', {}).get('value')
    return until(read, 40)


def scenario():
    need(shutil.which('chromium'), 'chromium is not installed')
    hosts, file = built_service(COPY + '; if [ -f feature ]; then cat feature >>out/version; fi', hold=True)
    web('src', '1')
    first = merge('Begin')
    apply(file)
    await_live(first)
    apply(json.dumps(json.loads(file) | {'stages': [{'name': 'first', 'hosts': {'region': 'us-east'}}, {'name': 'rest', 'approval': True}]}))

    def add_feature():
        write('src/feature', ' with the feature')
        return merge('The feature')
    if not CONTROL:
        must_fw('freeze', 'web', '--reason', 'wait')
        feature = add_feature()
        need(until(lambda: stage(feature), 20), 'it was not seen')
        must_fw('hold', feature, '--reason', 'not yet')
        must_fw('thaw', 'web')
    web('src', '2')
    later = merge('Another change')
    need(until(lambda: stage(later) == 'at_gate', 60), 'the other commit did not reach the gate: ' + fw('where', later)[1])
    must_fw('approve', 'web', '--commit', later)
    await_live(later)
    if CONTROL:
        feature = add_feature()
    else:
        must_fw('free', feature)
    need(until(lambda: stage(feature) == 'at_gate', 60), 'the commit did not reach the gate')
    shown = table()
    print(shown, '\nhosts serve', serving(hosts))
    show('where', feature)
    state = re.search(r'The feature.*?(Shipped|At gate)', shown or '', re.S)
    need(state, 'the page does not list the commit')
    return state[1] == 'Shipped'


main(scenario)
