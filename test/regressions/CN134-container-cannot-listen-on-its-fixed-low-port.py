"""An image that runs as root listens on port 80, and its file says `port: 80`. `apply` passes, and the build is blamed for "Permission denied".
Right: it serves, or the file is refused. The control has port 8000."""
import shutil

from harness.builds import service, try_apply
from harness.images import image, layer
from harness.rig import CONTROL, main, must, need, show, start_fleet

PORT = 8000 if CONTROL else 80
CONFIG = ('daemon off; pid /tmp/pid; events {} http { access_log off; client_body_temp_path /tmp; proxy_temp_path /tmp; fastcgi_temp_path /tmp; '
          f'uwsgi_temp_path /tmp; scgi_temp_path /tmp; server {{ listen 127.0.0.1:{PORT}; return 200 ok; }} }}')


def scenario():
    need(nginx := shutil.which('nginx'), 'nginx is not installed')
    start_fleet()
    files = {path[1:]: open(path, 'rb').read() for path in [nginx] + [word for word in must('ldd', nginx).split() if word.startswith('/')]}
    files |= {'etc/passwd': b'nobody:x:65534:65534::/:/\n', 'etc/group': b'nogroup:x:65534:\n', 'nginx.conf': CONFIG.encode()}
    image('image', [layer(files)], {'Cmd': [nginx, '-c', '/nginx.conf', '-e', 'stderr']})
    if not try_apply(service(hosts={'region': 'us-east'}, run={'runtime': 'container', 'port': PORT, 'listen': ':8080', 'replace': 'stop-first'})):
        return False
    code, said = show('ship', '--image', './image', '-s', 'web', lines=2)
    need(code == 0 or 'Permission denied' in said, 'the rollout failed for another reason')
    return code != 0


main(scenario)
