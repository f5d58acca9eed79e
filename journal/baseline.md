# The baseline

Commit `0270385cef99` is the first whole version, and every later one is timed against it. It has every role, the swarm
by ownership and claims, and chunks that the last build already has are not sent. It has no deltas.

    make build && bin/fleetwave-lab run scenarios/nine-regions.yaml --out out --data /dev/shm/lab

Real processes, shaped links, 144 hosts, 200 MB, a floor of 16.0 s. One machine of 32 cores with nothing else on it.

| Run | staged_s | seconds | WAN copies per region | Copies per rack | Store copies | CPU s/GB | ok |
|---|---|---|---|---|---|---|---|
| 1 | 25.12 | 25.47 | 1.19 | 1.07 | 1.80 | 23.4 | true |
| 2 | 20.13 | 20.49 | 1.11 | 1.07 | 2.26 | 16.8 | true |
| 3 | 42.15 | 43.21 | 1.22 | 1.05 | 4.81 | 33.5 | true |

The machine's cores were 85 to 91% busy in every run, so these times measure CPU as much as the network. The machine is
virtual, and in runs 1 and 3 its cores waited 92 and 229 s in all for the real ones, against 2 s in run 2. Take run 2 as
what the baseline can do, and the others as what it does when it is short of CPU.

The very first run of this scenario gave 19.8 s and no store copies at all. That was a bug in the lab: a bridge answered
ARP for its router, so traffic out of racks and stores went round the uplink's limit. Figures from before that fix are void.
