# Try it with curl --http2-prior-knowledge. The http front passes each request on in the version that its client used.
name: h2c

run:
  command: ./h2c
  listen: ":8792"
  health:
    http: /    # this check uses HTTP/1.1

rollout:
  waves: [10, 100]
  bake: 1s
