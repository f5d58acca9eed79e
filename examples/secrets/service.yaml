# A server with two secrets. Set them before the first apply:
#
#   echo first-client-key | fleetwave secret set secrets api-keys
#   head -c 32 /dev/urandom | base64 | fleetwave secret set secrets signing-key
#
# Setting one again rolls the new value out, in waves.
name: secrets

# The hosts that run it, and so can read its secrets. This means all. To choose some, write for example {tier: web}.
hosts: {}

run:
  command: ./secrets
  listen: ":8795"
  env:
    SIGNING_KEY: {secret: signing-key}        # the variable holds the value
    API_KEYS_FILE: {secret_file: api-keys}    # the variable holds the path of a file with the value
  health:
    http: /healthz

rollout:
  waves: [10, 100]
  bake: 1s
