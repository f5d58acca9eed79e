# One group of two canaries. With `fleet -hosts 2`, four hosts remain.
rollout:
  canary:
    hosts: {name: [us-east-1, eu-west-1]}
