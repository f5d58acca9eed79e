"""A relocated `activate` takes the working folder for the build's. After a `cd` it names no virtualenv, so the host's own Python and packages run, and the rollout succeeds.
Right: the program runs in the virtualenv that was built, or does not start."""
from harness.builds import WEB, built_service, fate, serving
from harness.rig import CONTROL, PYTHON, apply, await_live, main, merge, web


def scenario():
    line = '. venv/bin/activate && cd app && exec python3 app.py' if CONTROL else 'cd app && . ../venv/bin/activate && exec python3 app.py'
    hosts, file = built_service(f'''
        mkdir -p out/app
        cp app.py version out/app
        {PYTHON} -m venv --without-pip out/venv''', {**WEB, 'command': line})
    web('src', '1', '''if self.path == "/python": return self.say(200, "the host's" if sys.prefix == sys.base_prefix else "the virtualenv's")''')
    first = merge('Begin')
    apply(file)
    if fate(first) in ('failed', 'held'):
        return False
    await_live(first)
    print('the Python that runs is', answers := serving(hosts, '/python'))
    return "the host's" in answers


main(scenario)
