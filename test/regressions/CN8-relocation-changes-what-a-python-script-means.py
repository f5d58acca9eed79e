"""The header that the builder puts on a virtualenv's script becomes its docstring, so hosts serve other text than the build gave. CASE=future, coding: it no longer compiles.
Right: the script does on hosts what it did when it was built, or the build fails and says why."""
from harness.builds import built_service, fate, serving
from harness.rig import CASE, CONTROL, PYTHON, apply, await_live, main, merge, web

SCRIPTS = {
    '': b'"""Usage: report [--daily]"""\nprint(__doc__)\n',
    'future': b'"""A report."""\nfrom __future__ import annotations\nprint("Usage: report [--daily]")\n',
    'coding': b'# -*- coding: latin-1 -*-\ncity = "Montr\xe9al"\nprint("Usage: report [--daily]")\n',
}
HANDLE = 'if self.path == "/report": return self.say(200, subprocess.getoutput("venv/bin/report"))'


def scenario():
    # pip gives a package's `scripts` this first line, and leaves the rest as it is.
    hosts, file = built_service(f'''
        mkdir out
        cp app.py version out/
        {PYTHON} -m venv --without-pip out/venv
        echo "#!{PYTHON if CONTROL else "$PWD/out/venv/bin/python"}" >out/venv/bin/report
        cat report >>out/venv/bin/report
        chmod +x out/venv/bin/report
        test "$(out/venv/bin/report)" = "Usage: report [--daily]"''')
    web('src', '1', HANDLE)
    open('src/report', 'wb').write(SCRIPTS[CASE])
    first = merge('Begin')
    apply(file)
    if fate(first) == 'failed':
        return False
    await_live(first)
    print('hosts answer', answers := serving(hosts, '/report'))
    return answers != ['Usage: report [--daily]'] * 3


main(scenario)
