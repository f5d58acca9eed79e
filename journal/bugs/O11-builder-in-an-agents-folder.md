# O11. A builder that shared an agent's `--data` killed that host's programs

## How it showed

The builder deleted the agent's entries in `services` every second, and each time the program was started again.

## Cause

Both keep a folder of that name, and nothing said whose a data folder was.

## Fix

The agent's lock file already tells, also in a folder of 0.1.0, and a builder refuses a folder that has it. A builder now holds a lock of its own, so an agent refuses
its folder, and so does a second builder, which would have built in the first one's checkouts. The folder that a builder empties as it starts is now `build-tmp`, not `tmp`.
That `--fetch-base` deleted other people's files was mended with A3.

## Cost

A builder that has shared a folder needs another, and fetches its mirrors again.

## Tests

The script `shared-data-folder`, and `builder.TestTwoBuildersDoNotShareAFolder`.

## Attacked

The reproduction was run again, and it held. `drain` with a wrong folder left an agent's lock file there, which would keep a builder out: see X-drain.
A store and an agent could still share a folder. Both keep `builds` there, and the agent deleted three of the store's seven, a stable one among them, while `doctor` found nothing wrong. Each now refuses the other's folder,
so such a store needs a new one, and fetches its builds again (`store.TestAStoreKeepsNoBuildsInAnAgentsFolder`, and the script). A link to an agent's folder did not get a builder in.
Somebody else read that mend, also for a folder that the two shared under 0.1.0, and found no fault.
