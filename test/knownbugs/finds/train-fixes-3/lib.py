"""The scripts of this folder use the helpers of ../connectors-5/lib.py."""
import os, runpy

globals().update({name: value for name, value in runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', 'connectors-5', 'lib.py')).items()
                  if not name.startswith('__')})
