# A Node server with a dependency, installed and started by npm. Hosts need Node and npm.
name: node

source:
  repository: .    # this folder; in earnest, a URL that the builders can fetch
  build: mkdir out && cp -R package.json server.js greeting out && cd out && npm install --offline --no-audit --no-fund
  output: out

run:
  command: npm start
  listen: ":8802"
  health:
    http: /

rollout:
  waves: [10, 100]
  bake: 1s
