"""The program that load.py ships, and its build: `program.py CHANGES OUT` makes a tree that depends on every change.

It compares its files with what the build made, records its life in $JOURNAL, and finishes its connections when it is signalled.
"""
import hashlib, json, os, select, signal, socket, sys, threading, time


def noise(seed, size):
    return hashlib.shake_128(seed.encode()).digest(size)


def listing(top):
    found = {}
    for folder, folders, files in os.walk(top):
        for path in (os.path.join(folder, name) for name in folders + files):
            found[os.path.relpath(path, top)] = (os.readlink(path) if os.path.islink(path) else '/' if os.path.isdir(path) else
                                                 hashlib.md5(open(path, 'rb').read()).hexdigest() + 'x' * bool(os.stat(path).st_mode & 0o100))
    found.pop('made', None)
    return found


def build(changes, out):
    os.makedirs(out)
    big, shapes = bytearray(noise('big', 3_000_000)), {}
    for name in sorted(changes):
        n = int.from_bytes(noise(name, 8), 'big')
        at, size = n % len(big), [1, 4096, 65536, 100_001][n // 7 % 4]
        big[at:at + size * (n // 11 % 2)] = [noise(name, size), b'', bytes(size), big[:size]][n // 13 % 4]
        shapes[f'{out}/shape {n // 17 % 4}'] = n // 19 % 6
    files = {f'{out}/big': big, f'{out}/index': noise(str(sorted(changes)), 32), f'{out}/program.py': open(__file__, 'rb').read()}
    for path, shape in shapes.items():
        if shape == 0:
            os.symlink('big', path)
        elif shape == 1:
            os.mkdir(path)
            files[f'{path}/inner'] = big[:262144]
        else:
            files[path] = [b'', big[5:300_000], b'same', b'same'][shape - 2]
    for path, data in files.items():
        with open(path, 'wb') as file:
            file.write(data)
        os.chmod(path, 0o755 if shapes.get(path) == 5 else 0o644)
    with open(f'{out}/made', 'w') as file:
        json.dump({'changes': changes, 'files': listing(out)}, file, sort_keys=True)


def serve():
    born, env, stopping = time.clock_gettime(time.CLOCK_BOOTTIME), os.environ, []
    signal.signal(signal.SIGTERM, lambda *_: stopping.append(note('signal')))
    me = {'host': env['FLEETWAVE_HOST'], 'service': env['FLEETWAVE_SERVICE'], 'build': env['FLEETWAVE_BUILD'], 'pid': os.getpid()}
    journal = os.open(env['JOURNAL'], os.O_WRONLY | os.O_APPEND)

    def note(kind, **more):
        os.write(journal, (json.dumps({'k': kind, 't': time.clock_gettime(time.CLOCK_BOOTTIME), **me, **more}) + '\n').encode())

    made = json.load(open('made'))
    note('start', t=born, has=sorted(made['changes']), whole=listing('.') == made['files'], mtime=os.stat('index').st_mtime, setting=env.get('SETTING'))
    if 'crash' in made['changes'].values():
        note('exit'), os._exit(1)

    def talk(client):
        client.settimeout(8)
        try:
            with client, client.makefile('rb') as lines:
                while first := lines.readline():
                    headers = dict(line.lower().strip().split(b': ', 1) for line in iter(lambda: lines.readline().strip(), b''))
                    body, answer = lines.read(int(headers.get(b'content-length', 0))), b'ok'
                    if first.startswith(b'POST'):
                        _, name, delay = first.decode().split()[1].split('/')
                        note('handled', name=name), time.sleep(float(delay))
                        answer = json.dumps(me | {'files': os.path.exists('index')}).encode() + b'\n' + body
                    close = bool(stopping) or headers.get(b'connection') == b'close'
                    client.sendall(b'HTTP/1.1 200 OK\r\nContent-Length: %d\r\n%s\r\n' % (len(answer), b'Connection: close\r\n' * close) + answer)
                    if close:
                        break
        except OSError:
            pass

    if 'LISTEN_FDS' in env:
        doors = [socket.socket(fileno=3)]
    else:
        doors = [socket.create_server(('127.0.0.1', int(env['PORT'])))]
    doors += [socket.create_server(('127.0.0.1', int(env[name]))) for name in env if name.startswith('PORT_')]
    if 'LISTEN_FDS' in env:
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendto(b'READY=1', env['NOTIFY_SOCKET'].replace('@', '\0', 1))
    while not stopping:
        for door in select.select(doors, [], [], 0.3)[0]:
            try:
                threading.Thread(target=talk, args=[door.accept()[0]]).start()
            except OSError:
                time.sleep(0.01)
    for door in doors['LISTEN_FDS' in env:]:
        while select.select([door], [], [], 0)[0]:
            threading.Thread(target=talk, args=[door.accept()[0]]).start()
    [door.close() for door in doors]
    [t.join() for t in threading.enumerate() if t is not threading.current_thread()]
    note('exit', whole=listing('.') == made['files'])


if __name__ == '__main__':
    if len(sys.argv) == 1:
        serve()
    else:
        changes = {name: open(f'{sys.argv[1]}/{name}').read() for name in os.listdir(sys.argv[1])}
        sys.exit('it does not compile') if 'nobuild' in changes.values() else build(changes, sys.argv[2])
