# Python's own web server, unchanged. It serves the build's files.
name: python

run:
  command: python3 -m http.server --bind 127.0.0.1 $PORT
  listen: ":8782"
  health:
    http: /

rollout:
  waves: [10, 100]
  bake: 1s
