# Refusing 0.1.0, which does not say what it is

## The problem

Several holes stayed open only for the sake of 0.1.0: builds registered without proof, tokens without a number of hosts, and a judge that
had to believe hosts which could not date a failure. The plan was one least version, checked at each connection. Nodes, commands and tokens of
0.2.0 had to go on working.

## The wrong guess

That the handshake would tell them apart. It does not. Both versions were built and compared: they have the same protocol names, the same
data format, the same Go and the same libraries, and neither sends its version to a controller. A number in the handshake would refuse both or neither.

## What tells them apart

| Who | Sign of 0.1.0 | What happens |
|---|---|---|
| Relay, store | Its first greeting has no member list. | The controller hangs up, and `doctor` names it. The old program can log only `EOF`. |
| Builder | It asks for reverts without a report on its branches. | That call, its claims and its results are refused, with the reason in its own log. |
| Agent | Its report names the version `0.1.0`, or the commit of that release. | See below. |
| Token for hosts | It has no number of hosts. | Refused, with the reason. |
| Command of a limited role | It registers a build without a proof. | Refused, with the reason. |
| Any other command, or other token | **None.** | Served. Tokens expire within 30 days. |

For agents, three rules were considered.

| Rule | |
|---|---|
| Hang up on the report | The operator sees a silent host and no reason, and must visit every machine. |
| Send no goal before the first report | A host's spare connections and its launcher never report, in 0.2.0 either. |
| **No permit, and nothing that it says counts, but for the service that upgrades agents** | Chosen. `status` gives the reason for each host, and `fleetwave upgrade` is the way out. |

Versions are not compared by order, since a build from a checkout is earlier than every release. Nor by the commit's date: a history that was
rewritten would then lock out every agent.

On real processes, one node of each role and each version joined a new fleet. Those of 0.2.0 worked. The relay, store and builder of 0.1.0 were
named by `doctor`. Its agent started nothing, `fleetwave upgrade` replaced it in 15 s, and it then took the next rollout.

## What is left

- A relay of 0.2.0 still serves old agents. The first try showed that by accident. So the relays are upgraded first.
- An agent of 0.1.0 that was built from an archive calls itself `(devel)`, as one of 0.2.0 does. One that has nothing healthy may get a permit over a spare connection.
- [X45](bugs/X45-an-old-commands-repeat-is-refused.md). `pause SERVICE` of 0.1.0 and `pause ROLLOUT` of 0.2.0 are the same bytes. If its key has been used for an earlier
  rollout, the first is a repeat and the second is another order. Taking it for a repeat would tell the second caller that a rollout is paused which is not. So it is refused, as before.
