"""For the scripts about upgrades of the agent."""
from lib import *


def upgrade(f, version, *flags):
    """Rolls out the binary under test with a label at its end, which makes it another build."""
    if not os.path.exists('tools/stripped'):
        shutil.copy(BINARY, 'tools/stripped')
    return f.do('upgrade', f.agent(version), *(flags or ['--waves', '100', '--bake', '1s']), lines=2)


def agent_pid(f, host):
    """Returns the process of a rolled-out agent, which is the launcher's child."""
    return next((pid for pid in f.processes(host, 'node') if pid != f.procs[host].pid), None)
