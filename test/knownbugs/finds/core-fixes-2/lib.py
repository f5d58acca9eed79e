"""What the scripts of this folder share, beyond ../operations-3/lib.py."""
import importlib, os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *

operations = importlib.import_module('operations-3.lib')
globals().update({name: value for name, value in vars(operations).items() if not name.startswith('_')})

BUILD = 'mkdir out; cp app.py version out/'


def source(origin, **keys):
    return 'source: ' + json.dumps({'repository': origin, **keys})


def stage(commit):
    code, text = fw('where', commit, '--json')
    return json.loads(text.splitlines()[-1]).get('stage') if code == 0 else None
