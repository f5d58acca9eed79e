# Behind the http front a client keeps its connection through a switch, and its next call reaches the new program.
name: grpc

run:
  command: ./grpc
  listen: ":8791"
  front: http    # kernel works too: the old program then tells its clients to connect again
  drain: 30s     # a stream that is open at a switch has this long to end

rollout:
  waves: [10, 100]
  bake: 1s
