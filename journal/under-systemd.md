# The package under systemd

**The problem.** The units had only been through `systemd-analyze verify`. The first run under a real systemd found that a reboot gave a
client a 502, that `fleetwave-join` lost the quoting of its flags and still said "Started", and that a purge left keys behind. Apart from
that, one agent in about 2,000 never came back from being frozen for 5 s.

## Draining at a reboot

Programs must outlive their agent, so the agent's unit leaves them running, and systemd killed them last of all, after the network.

| Option | Outcome |
|---|---|
| Drain in the agent's `ExecStop` | Every restart and upgrade of the agent would stop the programs, unless a script first asked whether the machine is shutting down. |
| A scope for each supervisor | systemd would send the signals itself, to the supervisor and its programs at once. It also needs D-Bus. |
| A unit that does nothing until it is stopped | Kept, as `fleetwave-programs`. It is ordered after the network and before the agent, so it stops between them. |

The first version passed with requests of 4 s, and still cut off a service whose `drain` is longer than a minute. `fleetwave drain` gave up
then, and systemd would have done so after 90 s. Both now wait for ten minutes, and the test has a request of 100 s. That longer drain showed
a second fault. The fronts went on accepting clients, kept them waiting for a program that would never come, and gave 1,620 of them a 503. A
supervisor that is exiting now closes its fronts first, so that a load balancer tries another host.

## The agent that stayed frozen

No cause was found in the agent. One was found in the lab, which thaws a machine's processes by walking the kernel's lists of children. Such a
list can miss one process while another exits. That fits the silence, but there is no dump to prove it.

So the agent has systemd's watchdog too. The control loop itself feeds it, since a goroutine with a timer of its own would go on doing so
while the loop was stuck. The watchdog's SIGABRT makes Go print every stack and exit with 2. The units used to take that code for a wrong
command line and give up, as they would have after any panic. They now always restart.

## The test

`TestThePackageUnderARealSystemd` boots the machine's own systemd in namespaces, on an overlay of the machine's own files. A root made by
`debootstrap` would need a mirror and a download for each run. At first its reboot passed with the old package too, because its
program finished its requests by itself when it was signalled. With one that dies at once, the old package fails 23 of 24.

The test needs root, cgroup v2, and `/usr` on the root file system. It does not
take the network down, so the order of the unit against the network is declared and not exercised.
