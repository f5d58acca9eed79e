# Each stage needs two hosts to prove a failure, so use `fleet -hosts 2`.
stages:
  - {name: first, hosts: {region: [us-east, eu-west]}}
  - {name: last}
