"""An archive has more than its image. With the containerd store, `docker save` can list an image's attestation or signature in index.json, with no platform and no artifact type,
and marks it with io.containerd.manifest.subject. Right: the one image ships. CASE=null is Docker 25.0 saving by digest, which leaves the index's list null."""
import json, os

from harness.builds import service
from harness.images import blob, image, index, shell_layer
from harness.rig import CASE, CONTROL, apply, main, must, show, start_fleet, write


def scenario():
    start_fleet()
    layers = [shell_layer()]
    one = image('saved', layers, {'Cmd': ['/bin/sleep', '9999']})
    manifest = json.load(open('saved/blobs/' + one['digest'].replace(':', '/')))
    path = lambda described: 'blobs/' + described['digest'].replace(':', '/')
    write('saved/manifest.json', json.dumps([{'Config': path(manifest['config']), 'RepoTags': ['shop:1'], 'Layers': [path(one) for one in manifest['layers']]}]))
    statement = blob('saved', '', {'_type': 'https://in-toto.io/Statement/v0.1'}) | {'mediaType': 'application/vnd.in-toto+json'}
    unknown = blob('saved', 'config.v1+json', {'architecture': 'unknown', 'os': 'unknown', 'rootfs': {'type': 'layers', 'diff_ids': [statement['digest']]}})
    attestation = blob('saved', 'manifest.v1+json', {'schemaVersion': 2, 'config': unknown, 'layers': [statement]})
    attestation['annotations'] = {'io.containerd.manifest.subject': one['digest']}
    index('saved', [one] if CONTROL else None if CASE == 'null' else [one, attestation])
    must('tar', '-C', 'saved', '-cf', 'shop.tar', '.')
    apply(service(run={'runtime': 'container'}))
    return show('ship', '--image', os.path.abspath('shop.tar'), '-s', 'web')[0] != 0


main(scenario)
