"""What the scripts of this folder share: the helpers of ../operations, and those of ../connectors as `connectors`."""
import importlib.util, os


def _load(folder):
    spec = importlib.util.spec_from_file_location(folder, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', folder, 'lib.py'))
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


connectors = _load('connectors-2')
globals().update({name: value for name, value in vars(_load('operations')).items() if not name.startswith('_')})
call = connectors.call
