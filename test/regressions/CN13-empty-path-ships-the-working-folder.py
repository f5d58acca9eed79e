"""`ship "$OUT"` with an unset variable ships the whole working folder, private files included, and succeeds.
Right: an empty PATH is refused, and hosts keep what they run."""
from harness.builds import service, serving, ship
from harness.rig import CONTROL, apply, fw, get, main, start_fleet, web, write


def scenario():
    hosts = start_fleet()
    apply(service())
    ship('1')
    web('checkout', 'unbuilt source', 'if self.path == "/files": return self.say(200, " ".join(sorted(os.listdir("."))))')
    write('checkout/.env', 'CI_PASSWORD=private')
    web('checkout/dist', '2')
    print(fw('ship', 'dist' if CONTROL else '', '-s', 'web', cwd='checkout'))
    print('hosts serve', serving(hosts), 'and have the files', get(hosts[0], '/files')[1])
    return 'unbuilt source' in serving(hosts)


main(scenario)
