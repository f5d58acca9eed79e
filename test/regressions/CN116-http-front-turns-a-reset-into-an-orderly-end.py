"""A program gives up in mid-answer, and resets its connection. Behind the http front, a client of HTTP/1.0 gets an orderly end. nginx is such
a client by default, so curl behind it saves half an export and exits with 0. CASE=upgrade: a stream after an Upgrade. The control has the tcp front."""
import os, shutil, socket, subprocess

from harness.builds import WEB, service
from harness.rig import CASE, CONTROL, apply, get, main, must_fw, need, run, start_fleet, until, write

APP = r'''
    import os, socket, struct, time
    server = socket.create_server(('127.0.0.1', int(os.environ['PORT'])))
    while True:
        c = server.accept()[0]
        request = c.recv(9999)
        if b'/export' in request:
            upgrade = b'101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: tcp'
            c.sendall(b'HTTP/1.1 ' + (upgrade if b'Upgrade' in request else b'200 OK\r\nConnection: close') + b'\r\n\r\nhalf of the rows')
            time.sleep(0.5)
            c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
        elif request:
            c.sendall(b'HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n')
        c.close()
'''


def scenario():
    host = start_fleet()[0]
    write('out/app.py', APP)
    apply(service(run=WEB | {'front': 'tcp' if CONTROL else 'http'}))
    must_fw('ship', 'out', '-s', 'web')
    if CASE == 'upgrade':
        client = socket.create_connection((host, 8080), timeout=20)
        client.sendall(b'GET /export HTTP/1.1\r\nHost: web\r\nConnection: Upgrade\r\nUpgrade: tcp\r\n\r\n')
        try:
            print('an orderly end, after', client.makefile('rb').read())
            return True
        except ConnectionResetError:
            return False
    need(shutil.which('nginx'), 'nginx is not installed')
    write('balancer/nginx.conf', 'daemon off; pid nginx.pid; events {} http { access_log off; client_body_temp_path t; proxy_temp_path t; '
          'fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t; server { listen 127.0.0.1:9000; location / { proxy_pass http://' + host + ':8080; } } }')
    subprocess.Popen(['nginx', '-p', os.path.abspath('balancer'), '-c', 'nginx.conf', '-e', 'stderr'])
    need(until(lambda: get('127.0.0.1', port=9000)[0] == 200, 10), 'nginx did not start')
    print('curl:', *(answer := run('curl', '-fsS', 'http://127.0.0.1:9000/export')))
    return answer[0] == 0


main(scenario)
