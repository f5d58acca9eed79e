name: websocket

run:
  command: ./websocket
  listen: ":8793"
  drain: 10s    # after a switch, open sockets stay with the old program; it is signalled after 5s and killed after 10s
  health:
    http: /healthz

rollout:
  waves: [10, 100]
  bake: 1s
