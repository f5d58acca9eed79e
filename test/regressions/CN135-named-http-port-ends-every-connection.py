"""A named port with `front: http` ends each client's connection after one answer, in HTTP/1.1 and, with CASE=http2, in HTTP/2.
Right: as on the main port, which the control uses."""
import json, shutil

from harness.builds import service
from harness.rig import CASE, CONTROL, apply, get, main, must, must_fw, need, start_fleet, write

SERVER = '''
    const answer = (request, response) => response.end('ok')
    for (const port of [process.env.PORT, process.env.PORT_RPC]) require(process.argv[2]).createServer(answer).listen(port, '127.0.0.1')
'''
CLIENT = '''
    const http2 = require('http2'), counts = {connections: 0, failed: 0}
    let session, sent = 0
    const ask = () => new Promise(done => {
      if (!session || session.closed || session.destroyed) counts.connections++, session = http2.connect(process.argv[2]).on('error', () => {})
      session.request().on('error', () => counts.failed++).on('close', done).resume()
    })
    const worker = async () => { while (sent++ < 1000) await ask() }
    Promise.all(Array.from({length: 8}, worker)).then(() => { console.log(JSON.stringify(counts)); process.exit() })
'''


def scenario():
    need(node := shutil.which('node'), 'node is not installed')
    host, port = start_fleet()[0], 8080 if CONTROL else 8081
    write('out/server.js', SERVER), write('client.js', CLIENT)
    apply(service(run={'command': [node, 'server.js', CASE or 'http'], 'listen': ':8080', 'front': 'http', 'ports': {'rpc': {'listen': ':8081', 'front': 'http'}}}))
    must_fw('ship', 'out', '-s', 'web')
    if CASE == 'http2':
        print('1,000 requests:', counts := json.loads(must('node', 'client.js', f'http://{host}:{port}')))
        return counts != {'connections': 1, 'failed': 0}
    status, _, headers = get(host, port=port)
    need(status == 200, 'nothing was served')
    print('Connection:', headers['Connection'])
    return headers['Connection'] == 'close'


main(scenario)
