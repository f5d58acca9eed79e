# Debian's Redis, unchanged. The build is its configuration, and its data stays in one folder from build to build.
name: redis

run:
  command: [redis-server, redis.conf, --port, $PORT, --dir, $DATA]
  data: db
  listen: ":8784"
  replace: stop-first     # two copies on one folder would each lose the other's writes
  drain: 4s               # open connections get half of this, while new clients wait; Redis gets the rest to exit
  health:
    command: redis-cli -e -p $PORT ping    # fails while Redis is still loading its data

rollout:
  waves: [100]
  bake: 0s                # so that the example is quick; leave both out in earnest
  max_unavailable: 1      # the other hosts serve while one switches
