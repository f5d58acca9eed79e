run:
  env: {PASSWORD: {secret: password}}
