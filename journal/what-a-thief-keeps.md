# What a thief or a neighbour can still do

These rows of the lists of known bugs were each read against the code. No fix was built for any of them. Each has a folder in [knownbugs](../test/knownbugs).

| Bug | One history | The other | Safe side | What a fix would take |
|---|---|---|---|---|
| M27 | A token enrols 200 new machines. | Its thief makes up 200. | Believe the number that its maker chose. The default of 198 outvotes nobody. | A second proof of each machine, such as its cloud's. |
| M28 | The build has frozen a relay's hosts, which can prove nothing. | The relay lies, or drops their proofs. | Roll back, and bar nothing. | Every host reporting through two relays. |
| K32 | A database is down, and hides a bad build. | A stranger sends requests that fail on any build. | Wait. | Knowing whose requests count, which only the program does. |
| K37 | A host's round trip is long. | Its thief delays each answer. | Let it go back. | Nothing can tell those apart. The delay is bounded. |
| K40 | The operator knows that the host separates nothing. | They do not. | Upgrade, and have `doctor` say so. A refusal would leave the old agent, with the same hole and more. | A visit to each host. |
| K38, K39 | | | | Only old programs take part. |

Two are not impossible, and need a new feature.

- **M32.** A session rests on one ID token. To notice a removal, controllers would have to keep refresh tokens, or take the provider's calls for a logout.
- **M30.** A private `/tmp` and `/proc` fit into the mount namespace that a program has already. But the manual of 0.3.0 says that both are shared, and services meet at sockets in `/tmp` or watch the host's processes. Those would break in silence, and need a key to opt out. A container has both of its own.
