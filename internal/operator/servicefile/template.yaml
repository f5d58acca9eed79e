# A Fleetwave service. Send it to the fleet with `fleetwave apply FILE`. Settings that are commented out show an example.
name: "NAME"

# With a source, every commit to the branch is built and rolled out. Without one, use `fleetwave ship SERVICE PATH`.
# source:
#   repository: https://git.example.com/NAME.git
#   branch: main
#   build: go build -o out/NAME .    # run by bash, in the checkout
#   output: out                      # the file or folder that the command leaves
#   on_culprit: revert               # later commits ship without a bad one, which is then reverted; builders must be able to push

run:
  # Started in the build's folder. The program listens on 127.0.0.1:$PORT, and Fleetwave passes it the clients.
  command: ./NAME
  listen: ":8080"      # where clients connect
  health:
    http: /healthz     # or `command: ./check`; with neither, it is healthy while it accepts connections
    # start_timeout: 60s
  # The new program starts while the old one is still running. One that keeps data in files, such as a database, or
  # that must not run twice at once for any other reason, needs stop-first. Without it, writes are lost.
  # replace: stop-first
  # data: db           # a folder that outlives builds, in $DATA; it needs replace and drain
  # home: scratch      # $HOME is read-only but for .cache, unless it is scratch (new at each start) or data (as stop-first implies)
  # env: {LOG_LEVEL: info}
  # user: root
  # limits: {memory: 512MiB, cpu: 2, processes: 200}
  # drain: 30s         # how long the old program has to finish its requests; one with data may have forever

# Which hosts run it: all, unless narrowed by labels. name, region and rack count as labels.
# hosts:
#   tier: web
#   region: [us-east, eu-west]

rollout:
  waves: [10, 100]     # cumulative percentages of the hosts
  bake: 10s            # how long each wave must stay healthy
  # With a source, these hosts try each commit first, so that a bad one delays the others by minutes and not until its fix.
  # They serve clients, are out of the count, and number 128 at most. `fleetwave doctor` says when they are too few.
  canary: {share: 20%}
  # Hosts that have been silent for this long leave the count, so that a rack in repair stops no rollout.
  ignore_silent: {after: 1m, max: 10%}
  # deadline: 45m      # a rollout that has not succeeded by then is rolled back
