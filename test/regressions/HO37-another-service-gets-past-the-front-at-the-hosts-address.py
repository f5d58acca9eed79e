"""A program listens on 0.0.0.0:$PORT, as most images do. Another service is refused over loopback, but reaches it at the host's own address and claims any client's address.
Right: it is refused at every address of the host, as the manual says, or such a program is not accepted."""
from harness.hosts import HOST, QUICK, main, read, small_fleet
from harness.rig import CONTROL, apply, fw, get, must, web, web_service, write


def scenario():
    must('ip', 'address', 'add', '10.1.0.31/32', 'dev', 'lo')
    small_fleet()
    web('build', handle='''
        if self.path == "/port": return self.say(200, os.environ["PORT"])
        if self.path == "/client": return self.say(200, self.headers["X-Forwarded-For"].split(",")[-1])
        if self.path.startswith("/ask/"):
            import urllib.request as u
            try: return self.say(200, u.urlopen(u.Request(f"http://{self.path[5:]}/client", headers={"X-Forwarded-For": "10.0.0.1"})).read().decode())
            except OSError as e: return self.say(200, str(e))''')
    write('build/app.py', read('build/app.py').replace('"127.0.0.1"', '"0.0.0.0"'))
    apply(web_service(QUICK))
    apply(web_service(QUICK).replace('name: web', 'name: other').replace('8080', '9090'))
    if any(fw('ship', 'build', '-s', service)[0] == 3 for service in ('web', 'other')):
        return False
    address = ('127.0.0.1:' if CONTROL else '10.1.0.31:') + get(HOST, '/port')[1]
    print(f'At {address}, web takes the other service for', client := get(HOST, '/ask/' + address, port=9090)[1])
    return client == '10.0.0.1'


main(scenario)
