# A restore that sent hosts to a build which nobody had

## The problem

One run of CI failed in `new-version`: after the backup of 0.4.0 had been restored, no host went back to the backup's build, `calm4`. They stayed on `calm14`.
The logs were not kept, and five more runs of the scenario passed.

## The cause

Stores keep a service's five newest good releases, its ten newest builds, and a few older ones by age. They delete any other build once a single leader has left it out for 30 s.
The scenario ships builds at random after its backup. That time there were twelve. Then it orders `Keep` with `recorded` through the API, and brings no last goal.
The failure is rare because it needs both ten newer builds and 30 s with one leader after that, in a scenario that keeps changing the leader.

A scenario of 94 s made it certain: a backup, eleven ships, a wait until the build's folders have gone, and the same restore. The build left the catalogue with the tenth ship, and the violation had the same words.
That this is what happened in CI is inferred from the builds' numbers, since that run's logs are lost.

Both sides were wrong.

- **The product** accepted the order, although the stores had told the leader a second earlier that they lacked the build. The rule that refuses such an order looked only at the last goal, and did nothing without one.
  The command line brings that goal if it can reach a relay or a host. Hosts went on serving the newer build, so no request failed.
- **The scenario** demanded a return to a build that the documented retention may delete.

## Options for the product

| Option | Verdict |
|---|---|
| Refuse `recorded` whenever no store has the build and no goal is brought. | No. If stores and hosts are all lost, there is no goal to bring, and the usual way out would be closed. |
| Refuse it if no store has the build, and a relay has a newer goal than the order brings. | Chosen. A plain `keep` is refused by the same rule already, and that relay's goal is always a way out. |
| Have stores keep the builds of the last backup. | No. A backup may be copied and kept for any length of time, so it would hold only for one of them. |

An order that comes before any store has connected to the restored leader is still accepted. Hosts then stay as they are, and `status` soon names the missing build.

## The scenario

After the backup it registers that build under a second service, which gets no other build. So the stores keep the very bytes that 0.4.0 wrote, and every assertion is as it was.
The short scenario passes with that step, also if the build is rolled back after the backup. Without it, the order is now refused.

## Wrong guesses

- That the storm had rolled the build back, and hosts refused it for that. Without a last goal the bar is given up with the other decisions, and hosts obey.
- That the new rules for secrets or homes made hosts wait. The short scenario has neither.

## So that the next failure needs no guess

A scenario of either check now looks at the fleet whenever a claim fails, and at its end. The first failed scenario of a run prints the last faults and orders, `status`, `history`, `audit` and the end of the leader's log.
That takes about 3,000 characters.
