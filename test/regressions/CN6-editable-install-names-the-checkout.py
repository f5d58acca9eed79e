"""A virtualenv with an editable install ships with a .pth file that names the builder's checkout. The commit is live, and hosts cannot import the package.
Right: the build fails and names the file, or the package is found on hosts."""
from harness.builds import WEB, built_service, fate, serving
from harness.rig import CONTROL, PYTHON, apply, await_live, main, merge, show, web, write

HANDLE = '''
if self.path == "/price":
    try: import shop
    except ImportError as e: return self.say(500, repr(e))
    return self.say(200, shop.PRICE)
'''


def scenario():
    # The .pth file is what `pip install -e`, `poetry install` and `uv sync` leave.
    install = 'cp out/lib/shop.py "$site"' if CONTROL else 'echo "$PWD/out/lib" >"$site/__editable__.shop-1.0.pth"'
    hosts, file = built_service(f'''
        mkdir out
        cp -r app.py version lib out/
        {PYTHON} -m venv --without-pip out/venv
        site=$(echo out/venv/lib/python*/site-packages)
        {install}''', {**WEB, 'command': 'venv/bin/python app.py'}, verify='out/venv/bin/python -B -c "import shop"')
    web('src', '1', HANDLE)
    write('src/lib/shop.py', 'PRICE = "10"\n')
    first = merge('Begin')
    apply(file)
    if fate(first) == 'failed':
        return False
    await_live(first)
    show('logs', 'build', first)
    print('hosts answer', prices := serving(hosts, '/price'))
    return prices != ['10'] * 3


main(scenario)
