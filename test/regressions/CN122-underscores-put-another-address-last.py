"""The http front passes on X_Forwarded_For, after its own X-Forwarded-For. WSGI and CGI take the two for one header, so the last entry
that the program sees is whatever the client wrote. The control writes it with hyphens."""
from harness.builds import service
from harness.rig import CONTROL, apply, get, main, must_fw, start_fleet, write

APP = '''
    import os, wsgiref.simple_server
    def app(request, respond):
        respond('200 OK', [])
        return [request.get('HTTP_X_FORWARDED_FOR', '').split(',')[-1].encode()]
    wsgiref.simple_server.make_server('127.0.0.1', int(os.environ['PORT']), app).serve_forever()
'''


def scenario():
    host = start_fleet()[0]
    write('out/app.py', APP)
    apply(service())
    must_fw('ship', 'out', '-s', 'web')
    print('the last entry is', last := get(host, headers={'X-Forwarded-For' if CONTROL else 'X_Forwarded_For': '192.0.2.1'})[1])
    return last == '192.0.2.1'


main(scenario)
