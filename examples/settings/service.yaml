# Debian's nginx, with a greeting that is a setting. Change one below and apply the file again: it rolls out by itself.
name: settings

run:
  command: sh start.sh
  listen: ":8796"
  stop_signal: SIGQUIT
  env:
    GREETING: Hello
  overrides:
    - hosts: {region: eu-west}
      env: {GREETING: Bonjour}
  health:
    http: /

rollout:
  waves: [10, 100]
  bake: 1s
