# Debian's nginx, unchanged. The build is its configuration and its pages.
name: nginx

run:
  command: sh start.sh
  listen: ":8783"
  stop_signal: SIGQUIT    # nginx's signal for "finish your requests"
  health:
    http: /

rollout:
  waves: [10, 100]
  bake: 1s
