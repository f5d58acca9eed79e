"""nginx ends an HTTP/2 connection in good order after 1,000 requests, by default. The http front answers 502 to the POSTs that were on their way,
and that nginx never took. In the control, behind the tcp front, the client is told so, repeats them as HTTP/2 prescribes, and none fails."""
import json, shutil

from harness.builds import service
from harness.rig import CONTROL, apply, main, must, must_fw, need, start_fleet, with_home, write

CLIENT = '''
    const http2 = require('http2'), counts = {}
    let session, sent = 0
    const post = () => new Promise(done => {
      if (!session || session.closed || session.destroyed) session = http2.connect(process.argv[2]).on('error', () => {})
      const request = session.request({':method': 'POST'})
      let status
      request.on('response', headers => status = headers[':status']).on('error', () => {})
      request.on('close', () => done(status || (request.rstCode == http2.constants.NGHTTP2_REFUSED_STREAM ? post() : 'broken')))
      request.resume().end('x')
    })
    const worker = async () => { while (sent++ < 10000) { const status = await post(); counts[status] = (counts[status] || 0) + 1 } }
    Promise.all(Array.from({length: 8}, worker)).then(() => { console.log(JSON.stringify(counts)); process.exit() })
'''


def scenario():
    need(shutil.which('nginx') and shutil.which('node'), 'nginx or node is not installed')
    with_home('scratch')
    host = start_fleet()[0]
    write('out/nginx.conf', 'daemon off; pid nginx.pid; events {} http { access_log off; client_body_temp_path t; proxy_temp_path t; '
          'fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t; server { listen 127.0.0.1:@PORT@ http2; return 200 ok; } }')
    write('out/start.sh', 'work=$HOME/$PORT; mkdir -p $work; sed "s/@PORT@/$PORT/" nginx.conf >$work/nginx.conf\n'
          f'exec {shutil.which("nginx")} -p $work -c nginx.conf -e stderr')
    write('client.js', CLIENT)
    apply(service(run={'command': 'sh start.sh', 'listen': ':8080', 'front': 'tcp' if CONTROL else 'http'}))
    must_fw('ship', 'out', '-s', 'web')
    print('answers:', counts := json.loads(must('node', 'client.js', f'http://{host}:8080')))
    need(counts.get('200'), 'nothing was served')
    return '502' in counts


main(scenario)
