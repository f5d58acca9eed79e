# A Java server. Hosts need a Java runtime, which sizes its heap by run.limits.
name: jvm

source:
  repository: .    # this folder; in earnest, a URL that the builders can fetch
  # A jar without compression changes only where its classes do, so its deltas are small.
  build: javac -d classes Server.java && jar --create --no-compress --file server.jar --main-class Server -C classes .
  output: server.jar

run:
  command: java -jar server.jar
  listen: ":8803"
  limits: {memory: 512MiB}
  health:
    http: /

rollout:
  waves: [10, 100]
  bake: 1s
