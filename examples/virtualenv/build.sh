# Most builds would end in `out/venv/bin/pip install -r requirements.txt`. So that this one needs no network, it gives pip a wheel
# that it makes from Debian's package python3-gunicorn.
set -e
/usr/bin/python3 -m venv out/venv
cp app.py out/

wheels=$(mktemp -d)
trap 'rm -rf "$wheels"' EXIT
info=gunicorn-0.dist-info
(
	cd "$wheels"
	cp -R /usr/lib/python3/dist-packages/gunicorn .
	mkdir $info
	printf 'Metadata-Version: 2.1\nName: gunicorn\nVersion: 0\n' >$info/METADATA
	printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n' >$info/WHEEL
	printf '[console_scripts]\ngunicorn = gunicorn.app.wsgiapp:run\n' >$info/entry_points.txt
	touch $info/RECORD
	/usr/bin/python3 -m zipfile -c gunicorn-0-py3-none-any.whl gunicorn $info
)
out/venv/bin/pip install --quiet --no-index "$wheels"/*.whl
