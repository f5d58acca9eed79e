name: hello

source:
  repository: .    # this folder; in earnest, a URL that the builders can fetch
  branch: main
  # Compressed debug sections change throughout with every commit, and would defeat the deltas.
  build: go build -trimpath -ldflags=-compressdwarf=false -o hello main.go
  output: hello

run:
  command: ./hello
  listen: ":8780"
  health:
    http: /healthz

rollout:
  waves: [10, 50, 100]
  bake: 1s
  deadline: 5m
