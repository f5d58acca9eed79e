# Debian's nginx in a container image, run by the image's own entry point, user and environment.
name: container

source:
  repository: .    # this folder; in earnest, a URL that the builders can fetch
  build: sh make-image.sh image.tar
  output: image.tar

run:
  runtime: container
  listen: ":8800"
  health:
    http: /

rollout:
  waves: [10, 100]
  bake: 1s
