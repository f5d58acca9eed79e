# Four programs of one repository, and an index for each shard. A commit goes through them in this order, and a rollback the other way.
# The example fills in your user, its folder and its fleet's addresses before it applies this file.
name: migration
source: {repository: ., paths: [migrate.py], build: "true", output: migrate.py, poll: 1s}
hosts: {region: us-east}
run:
  command: python3 migrate.py
  once: true
  user: ${USER}    # A file of yours stands in for the database server.
  env: {DATABASE: "${WORK}/books.db", RUNS: "${WORK}/migrations.log"}
---
name: index    # It is shipped by hand, as an indexer would every hour.
for_each: {shard: 1..3}
readers: leaf
rollout: {waves: [33, 100], bake: 0s}
---
name: leaf
after: [migration]
source: {repository: ., paths: [leaf.py, serving.py], build: mkdir out && cp leaf.py serving.py out, output: out, poll: 1s}
hosts: {shard: [1, 2, 3]}
run:
  command: python3 leaf.py
  listen: ":8813"
  replace: stop-first    # as if its index filled the host's memory
  home: read-only
  health: {http: /health}
  advertise: {path: /ready, lead: 3s}
  reads:
    index: {by: shard, reload: /reload, confirm: {http: /health}}
  user: ${USER}
  env: {DATABASE: "${WORK}/books.db", REPLICAS: "${WORK}/replicas.log"}
  overrides:
    - {hosts: {shard: 1}, env: {SHARD: 1}}
    - {hosts: {shard: 2}, env: {SHARD: 2}}
    - {hosts: {shard: 3}, env: {SHARD: 3}}
rollout:
  waves: [100]
  bake: 0s
  max_unavailable: {per: {shard: 1}}
  min_healthy: {shard: 2}
---
name: backend
after: [leaf]
source: {repository: ., paths: [backend.py, serving.py], build: mkdir out && cp backend.py serving.py out, output: out, poll: 1s}
hosts: {name: [us-east-2, eu-west-1]}
run:
  command: python3 backend.py
  listen: ":8812"
  health: {http: /health}
  advertise: {path: /ready, lead: 3s}
  env: {BALANCER: "${NET}.1:8810"}
rollout: {waves: [100], bake: 0s}
---
name: frontend
after: [backend]
source: {repository: ., paths: [frontend.py, serving.py], build: mkdir out && cp frontend.py serving.py out, output: out, poll: 1s}
hosts: {name: [us-east-1, eu-west-1]}
run:
  command: python3 frontend.py
  listen: ":8811"
  health: {http: /health}
  advertise: {path: /ready, lead: 3s}
  env: {BALANCER: "${NET}.1:8810"}
rollout: {waves: [100], bake: 0s}
