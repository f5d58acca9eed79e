# A Python server under limits, which needs agents that run as root. Raise CACHE_MIB in server.py above the limit, and the
# commit is rolled back because it "ran out of memory".
name: limits

source:
  repository: .    # this folder; in earnest, a URL that the builders can fetch
  build: "true"
  output: server.py

run:
  command: python3 server.py
  listen: ":8804"
  limits:
    memory: 128MiB
    cpu: 0.5
    processes: 64
  health:
    http: /

rollout:
  waves: [10, 100]
  bake: 1s
