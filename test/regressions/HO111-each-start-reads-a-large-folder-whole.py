"""A data folder has very many files in one folder, as a mail queue or a store of uploads does. The next `ship` stops the program, and the start
first reads all of that folder. Right: the service is back within four seconds, as in the control, which has 100 files. CASE is the number of files."""
import os, time

from harness.hosts import HOST, QUICK, background, ledger, main, put, ship, small_fleet
from harness.rig import CASE, CONTROL, PYTHON, apply, get, must, show, until, web, web_service, write


def scenario():
    os.makedirs('h1/data-volumes'), must('mount', '-t', 'tmpfs', '-o', 'nr_inodes=0,mode=755', 'disk', 'h1/data-volumes')
    small_fleet()
    web('build', handle=ledger('DATA'))
    apply(web_service(QUICK, ', data: db, replace: stop-first')), ship('web', '1'), put('one')
    folder = os.path.dirname(get(HOST, '/file')[1])
    owner = os.stat(folder).st_uid
    must(PYTHON, '-c', f'import os\nos.chdir("{folder}"); os.setgid({owner}); os.setuid({owner}); os.mkdir("uploads"); os.chdir("uploads")\n'
         f'for i in range({100 if CONTROL else int(CASE or 1_500_000)}): os.mknod("%x" % (i * 2654435761 % 2**32))')
    write('build/version', '2'), background(show, 'ship', 'build', '-s', 'web')
    began = time.time()
    back = until(lambda: get(HOST, timeout=1)[:2] == (200, '2'), 60)
    took = time.time() - began
    print('Build 2 serves' if back else f'Build 2 does not serve, and a client gets {get(HOST)[:2]}', f'after {took:.1f} s')
    show('status', 'web')
    return not back or took > 4


main(scenario)
