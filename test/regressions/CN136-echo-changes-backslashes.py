"""The manual says that bash runs a build. But where sh is dash, `echo "$json"` turns each \\n into a line break, and the changed file ships.
Right: the bytes that bash writes. The control uses printf."""
from harness.builds import built_service, serving
from harness.rig import CONTROL, apply, await_live, main, merge, web

SETTINGS = r'{"greeting": "one\ntwo", "digits": "\\d+"}'


def scenario():
    put = 'printf %s' if CONTROL else 'echo'
    hosts, file = built_service(f'mkdir out\ncp app.py out\njson=$(cat version)\n{put} "$json" >out/version')
    web('src', SETTINGS)
    commit = merge('Begin')
    apply(file)
    await_live(commit)
    print('hosts serve', serving(hosts))
    return serving(hosts) != [SETTINGS] * len(hosts)


main(scenario)
