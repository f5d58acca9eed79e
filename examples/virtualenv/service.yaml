# A Python application and gunicorn, installed by pip into a virtualenv. Hosts need the same Python as the builders.
name: virtualenv

source:
  repository: .    # this folder; in earnest, a URL that the builders can fetch
  build: sh build.sh
  output: out

run:
  command: venv/bin/gunicorn --bind 127.0.0.1:$PORT --workers 2 app:app
  listen: ":8801"
  health:
    http: /

rollout:
  waves: [10, 100]
  bake: 1s
