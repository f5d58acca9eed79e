# A host reads only its own services

## The problem

Some host in 120,000 will be stolen. Its key could fetch every service's builds from any store or peer, and have a relay send it any service's
goal, with the plain variables. A token for hosts without labels could get any secret.

## Builds

Every request in the swarm rests on a watch, so the watch is checked: some service that has the build must select the peer, by the labels in its certificate.
A host knows the selectors from its goals, and a store from the catalogue.

| Tried or considered | |
|---|---|
| Refuse each piece, or hang up | A peer often has its goal a moment sooner, and two services may share a build. Hanging up would break a link that other downloads use, again and again. |
| **Withhold the watch, and look at it again when anything changes** | Chosen. The peer hears of no piece, and so asks for none. |
| Serve only what this node wants | Tried first. A late joiner could no longer get a build that its neighbours merely keep. The build's signature now names a service too. |
| Keep the selectors in the store's memory | A store that restarts without a leader would serve nobody. It saves them. |
| A ticket from the leader for each host and build | A signature to check on the hot path, and agents of 0.2.0 would have none. |

A link knows its peer by the certificate that it was made with. A host with new labels would be turned away on its old links for ever, so a node
hangs up once on a link that is older than a watch which it has withheld for a second. A delta's size tells what its base contains, so a base that the peer may not read is ignored.

## Variables

A relay sent the goal to any host that claimed to run the service, since a host that has been left out must hear of that.

| Considered | |
|---|---|
| The goal lists its former selectors | The list grows, a restore loses part of it, and a former member goes on reading new variables. |
| A new message for leaving | Agents of 0.2.0 would never stop the program, and a thief would claim to be one. |
| The goal without its variables | A stolen relay could have members run the program without them. |
| **A dismissal: a goal with only the selector, at the epoch before the real one** | Chosen. Every agent understands it. |

The earlier epoch lets a host that is labelled into the service later take the real goal. The state leaves that epoch unused when the selector changes.
A member ignores a dismissal, or a stolen relay could stop its programs. An agent of 0.2.0 does not, until it is upgraded.

## Tokens

A token for hosts names labels, or says `--any-host`. Every host counts against it, in a new fleet too: before, 400,000 made-up hosts could forge
the first success. A token for a relay or a store has a name, so one token cannot make the two stores that readiness needs, or fill the leader's memory with 32 links.
