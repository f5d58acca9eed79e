name: app
source:
  repository: $WORK/origin
  build: WORLD=$WORLD sh build
  output: out
  poll: 100ms
  on_culprit: revert
  revert_after: 0s
run:
  command: [sh, run]
  user: $USER
  env: {WORLD: $WORLD, MODE: old}
  listen: ":$APP_PORT"
  health: {http: /healthz, interval: 200ms, timeout: 10s}
  drain: 1s
rollout:
  waves: [100]
  bake: 2s
notify: [$WEBHOOK]
