# Two services in one repository, which share a library. A commit rolls out only to the services whose `paths` it changes.
- &shop
  name: shop
  source: &source
    repository: .    # this folder; in earnest, a URL that the builders can fetch
    paths: [shop/**, lib/**]    # all that the build reads
    build: mkdir out && cp lib/*.py "$FLEETWAVE_SERVICE"/*.py out
    output: out
  run: &run
    command: python3 main.py
    listen: ":8810"
    health:
      http: /
  rollout:
    waves: [10, 100]
    bake: 1s

# A merge key copies one level, so each section that differs has its own.
- <<: *shop
  name: billing
  source:
    <<: *source
    paths: [billing/**, lib/**]
  run:
    <<: *run
    listen: ":8811"
