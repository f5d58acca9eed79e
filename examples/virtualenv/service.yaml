# A Python application and gunicorn, installed by pip into a virtualenv. Hosts need the same Python as the builders.
name: virtualenv

source:
  repository: .    # this folder; in earnest, a URL that the builders can fetch
  build: sh build.sh
  output: out

run:
  # The stop signal reaches the workers too, and gunicorn 20.1 can then lose track of one and wait out its whole timeout.
  # A short one costs nothing: the http front lets the requests finish before the signal.
  command: venv/bin/gunicorn --bind 127.0.0.1:$PORT --workers 2 --graceful-timeout 3 app:app
  listen: ":8801"
  health:
    http: /

rollout:
  waves: [10, 100]
  bake: 1s
