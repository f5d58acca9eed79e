"""The scripts of this folder use the helpers of others."""
import os, runpy


def helpers(folder):
    path = os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', folder, 'lib.py')
    return {name: value for name, value in runpy.run_path(path).items() if not name.startswith('__')}
