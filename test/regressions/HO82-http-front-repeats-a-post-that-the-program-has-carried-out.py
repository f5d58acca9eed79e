"""An HTTP/2 program carries out a POST, and then resets its stream with PROTOCOL_ERROR. The http front sends it the same POST again and again.
Right: it arrives once, since only GOAWAY and REFUSED_STREAM say that a request was not taken. The control resets with INTERNAL_ERROR.
CASE=empty: the POST has no body."""
import os, shutil

from harness.hosts import HOST, QUICK, main, notes, read, ship, small_fleet
from harness.rig import CASE, CONTROL, apply, need, run, write


def scenario():
    need(shutil.which('node'), 'node is not installed')
    small_fleet()
    write('build/app.js', f'''
        const http2 = require('http2')
        http2.createServer().on('stream', stream => stream.on('error', () => {{}}).resume().on('end', () => {{
          require('fs').appendFileSync('{notes()}/payments', 'paid ')
          stream.close(http2.constants.NGHTTP2_{'INTERNAL' if CONTROL else 'PROTOCOL'}_ERROR)
        }})).listen(process.env.PORT, '127.0.0.1')''')
    apply(f'name: web\nrun: {{command: {os.path.realpath(shutil.which("node"))} app.js, listen: ":8080", front: http}}\n' + QUICK)
    ship('web', '1')
    print(run('curl', '-sS', '-m', '20', '--http2-prior-knowledge', *(['-X', 'POST'] if CASE == 'empty' else ['-d', 'pay']), f'http://{HOST}:8080/pay')[1])
    print('One POST was carried out', times := len(read('notes/payments').split()), 'times')
    need(times, 'it never arrived')
    return times > 1


main(scenario)
