# Forges: a shared budget, merge queues, and GitHub's defaults

These four faults came from other projects' bug reports. All were tried against stand-ins, and none against GitHub itself.

## Services starved one another (PR34)

Priorities held only within a service, and whichever service looked first took each free call. With five services and 480 calls an hour, two took every call for green statuses, and a third's revert had no pull request after 90 s.

| Option | |
|---|---|
| A fixed share for each service. | Not built. A revert would wait for its service's share, and idle services would waste theirs. |
| One worker for all services of a token. | Not built. One call that hangs for 20 s would stop them all. |
| A queue in the budget. | Chosen. A service that is refused leaves its priority there, and others must leave a call for each service that is ahead of them. |

A place lapses after 3 s without another request, so a worker that has stopped holds nobody up. In virtual time, with 200 green statuses waiting in each of five services, the pull request is opened within 10 s,
where a call is free every 7.5 s. Each service gets at least nine tenths of an equal share. Looks at a pull request that is already open now rank below the opening of another.

No order helps if the commits need more calls than there are. After 15 minutes of that, `status` says so.

## A freeze left a revert in the merge queue (PR27)

A queued pull request no longer shows `auto_merge`, so there seemed to be nothing to cancel. The REST API does not show the queue at all. A frozen service now asks GraphQL at each look, and dequeues it.
Dequeuing blindly would have saved a call, but would have meant telling "not queued" from a real refusal by its words.

## Repositories do not allow auto-merge by default (PR33)

A plain merge in its place is not safe, because GitHub lets one through while checks that are not *required* are failing. So each look reads the mergeable state, and merges only if it is clean.
That costs two more calls a minute while the revert is open.

## GitHub refuses emoji in a status (PR14)

Characters above U+FFFF are replaced, for GitHub only.
