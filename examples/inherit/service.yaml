name: inherit

run:
  command: ./inherit
  listen: ":8781"
  front: inherit

rollout:
  waves: [10, 100]
  bake: 1s
