"""Writes container images as OCI layouts."""
import hashlib
import io
import json
import os
import tarfile
from collections.abc import Callable

from harness.rig import Json, must, write


def layer(files: dict[str, bytes]) -> bytes:
    """Makes an image's layer from names and bytes."""
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode='w', format=tarfile.GNU_FORMAT) as archive:
        for name, data in files.items():
            entry = tarfile.TarInfo(name)
            entry.size, entry.mode = len(data), 0o755
            archive.addfile(entry, io.BytesIO(data))
    return out.getvalue()


def shell_layer() -> bytes:
    """Has this machine's sh, sleep and cat, with their libraries."""
    programs = ['/bin/sh', '/bin/sleep', '/bin/cat']
    libraries = [word for word in must('ldd', *programs).split() if word.startswith('/lib')]
    return layer({path[1:]: open(path, 'rb').read() for path in programs + libraries})


def blob(folder: str, kind: str, data: bytes | Json) -> Json:
    data = data if isinstance(data, bytes) else json.dumps(data).encode()
    os.makedirs(f'{folder}/blobs/sha256', exist_ok=True)
    open(f'{folder}/blobs/sha256/{hashlib.sha256(data).hexdigest()}', 'wb').write(data)
    return {'mediaType': 'application/vnd.oci.image.' + kind, 'digest': 'sha256:' + hashlib.sha256(data).hexdigest(), 'size': len(data)}


def image(folder: str, layers: list[bytes], config: Json, architecture: str = 'amd64', pack: Callable[[bytes], bytes] = lambda data: data) -> Json:
    """Writes an image into an OCI layout, makes it the layout's only one, and returns its descriptor."""
    described = {'architecture': architecture, 'os': 'linux', 'config': config,
                 'rootfs': {'type': 'layers', 'diff_ids': ['sha256:' + hashlib.sha256(one).hexdigest() for one in layers]}}
    found = blob(folder, 'manifest.v1+json', {'schemaVersion': 2, 'config': blob(folder, 'config.v1+json', described),
                                              'layers': [blob(folder, 'layer.v1.tar', pack(one)) for one in layers]})
    index(folder, [found])
    return found


def index(folder: str, manifests: list[Json]) -> None:
    write(f'{folder}/oci-layout', '{"imageLayoutVersion": "1.0.0"}')
    write(f'{folder}/index.json', json.dumps({'schemaVersion': 2, 'manifests': manifests}))
