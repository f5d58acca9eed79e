# Only a comparison in the same place blames or clears

## The problem

Canaries decided alone whose fault a failure was. One timeout rested a group for ten minutes, and the train took that for dead ([TN16](bugs/TN16-one-timeout-switches-the-canaries-off.md)).
The host that had caused it was never singled out ([TN12](bugs/TN12-a-full-canary-keeps-a-round-from-opening.md)). And a pass anywhere cleared a suspect ([TN17](bugs/TN17-a-pass-in-another-region-clears-a-suspect.md)).

## Canaries that get nowhere

A run without a result may be the fault of one host, or of the stores. Only another canary that does better tells those apart. So `train/stuck.go` notes the hosts that came least far, and passes them over only while others can work.

| Option | Outcome |
|---|---|
| Never count a reporting canary as dead, and go by four runs of each build. | Rejected by reading. On a busy branch the newest commit is tried first, so no build might ever have four runs, and the train would stop. |
| Count four timeouts for the service. | Rejected by reading. With four groups, one short outage is four timeouts. |
| Count four in a row for each host. | Chosen. |
| End that only when the host gets on in a run. | Built, and failed its test. Once the train has gone on, there is no run, so the next bad commit left before the canaries had a chance. It now also ends when the host fetches a build of the train. |

A round whose host cannot fetch is dealt again with the same builds. To call it void would cost two more builds, which is five minutes of a stopped train on Corvane's branch.

## A pass in another region

| Option | Outcome |
|---|---|
| Run both sides in turn on the region's only canary. | Rejected by reading. A commit that is bad everywhere would only ever lose on one host, and so never be reverted. |
| Deal as before, and leave the round open after a pass elsewhere. | Built, and failed its test. Builds are often reproducible, so the pass also made up for the build's first failure, and the commit was no suspect any more. |
| Record that run as one without a result, and run the suspect again by itself. | Chosen. It costs a bake, and only when the suspect has passed. |
