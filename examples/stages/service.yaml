# Three stages, one for each region of `fleetwave dev`. The program is that of ../hello.
name: stages

source:
  repository: .    # in earnest, a URL that the builders can fetch
  build: go build -trimpath -ldflags=-compressdwarf=false -o hello main.go
  output: hello

run:
  command: ./hello
  listen: ":8771"
  health:
    http: /healthz

rollout:
  waves: [100]
  bake: 1s
  deadline: 5m

stages:
  - name: first
    hosts: {region: ap-south}
  - name: europe
    hosts: {region: eu-west}
    soak: 2s       # in earnest, hours
  - name: everywhere
    approval: true
    # window: {days: [mon, tue, wed, thu], from: "09:00", to: "16:00", zone: America/New_York}
