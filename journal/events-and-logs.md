# Events, and searching logs

## The problem

To learn what had changed at 14:03, an operator had to merge `audit`, `history`, `show` and each host's journal by hand. A program's log could be read only on a few hosts, and only from its end.

## Where events come from

Orders, rollouts, waves, canary runs and incidents are worked out from the records when somebody asks. An audit record has the service of its order, so a new kind of order needs no code here.

What happens on hosts must stay out of the replicated log: one rollout to 120,000 hosts would add as many entries.

| Option | Why not |
|---|---|
| Ask the hosts | It takes 120,000 connections, and the host that matters is often the one that is dead. |
| The leader compares one summary with the next | It would lose all at each election, and summaries have neither a crash's words nor quick restarts. |
| A relay compares a host's reports | A host that comes from another relay looks like one that has switched. |
| **Hosts add events to their reports, and relays keep them** | Chosen. Hosts on which the same thing happens within a second share one set, so a wave takes a few kilobytes. |

The leader asks all relays at once, and merges the answers. To follow, the command keeps a position for each relay, since an event can arrive long after it happened.
No decision rests on events, so they are told once and never synced. The runbook says what can be lost.

## Searching logs

Each host searches its own log and sends only the newest lines that match. A stamp on each line would change what existing readers of that file get.
So a second file has the log's length for each tenth of a second in which it grew. On a busy machine, a search of a full log of 8 MiB took 59 ms for plain text, and 293 ms for a choice of words.

## How long the commands take

These are three runs of each under `swell --hosts 120000 --stand-ins --services 20`, with 80 ms between regions, on four cores of a busy machine. Each includes the start of the command and its handshake.

| Command | Seconds |
|---|---|
| `status`, with or without a service | 0.3 to 0.4 |
| `events`, `hosts`, `audit`, `commits`, `report`, `config` | 0.4 to 0.5 |
| `history` | 0.5 to 0.7 |
| `show` | 0.9 |
| `doctor` | 1.0 to 1.3 |
| `endpoints`, which prints every host | 1.6 |
| `plan` of a service on every host | 1.9 to 2.3. With pages of 5,000 hosts it took 7.7. |

`plan` still fetches every host's labels. To get under a second, the leader would have to count the hosts for it.
The stand-ins tell no events and have no logs, so `events` heard of only 200 hosts, and a search of many hosts' logs has not been timed.
