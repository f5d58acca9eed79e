"""An absolute link from the output to another folder of the checkout ships as it is. The commit is live, and hosts lack those files.
Right: the build fails and names the link, or hosts get the files."""
import os

from harness.builds import built_service, fate, serving
from harness.rig import CONTROL, apply, await_live, main, merge, must, need, show, web, write

HANDLE = '''
if self.path == "/price":
    return self.say(200, open("assets/price").read()) if os.path.exists("assets/price") else self.say(404, "no such file")
'''


def scenario():
    hosts, file = built_service(f'''
        mkdir out
        cp app.py version out/
        {"cp -r assets out/" if CONTROL else 'ln -s "$PWD/assets" out/assets'}
        test ! -e unfinished''', verify='test -s out/assets/price')
    web('src', '1', HANDLE)
    write('src/assets/price', '10')
    first = merge('Begin')
    apply(file)
    if fate(first) == 'failed':
        return False
    await_live(first)
    show('logs', 'build', first)
    # Hosts on other machines have no such folder. These share the builder's, and so see whatever it has checked out last.
    write('src/assets/price', '99')
    write('src/unfinished', '')
    need(fate(merge('A commit that does not build')) in ('failed', 'held'), 'the second commit did not fail')
    print('while the first commit is live, hosts serve the price', prices := serving(hosts, '/price'))
    for name in os.listdir('fleet/data'):
        links = must('find', f'fleet/data/{name}', '-name', 'assets', '-type', 'l', '-printf', '%l\n')
        if '/checkout-' in links:
            print(name, 'has the link assets ->', links)
            return True
    return prices != ['10'] * 3


main(scenario)
