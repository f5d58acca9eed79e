hosts: {}
run:
  env: {PASSWORD: {secret: password}}
