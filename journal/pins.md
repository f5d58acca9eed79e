# Pins

## The problem

A service was one build of one branch on all of its hosts. Tried as a search company would, four jobs needed workarounds. A hotfix had to be built by hand,
and the first commit after `thaw` removed it. A pull request, or a host held for debugging, needed a second service and new labels, and lost requests.
An older release was replaced by the next commit. A guard had since made commits wait behind a build that was shipped by hand, but only a person could end that.

## A pin of the whole service is a rollout

| Considered | Result |
|---|---|
| One mechanism: every pin is an assignment, even of all hosts | The hotfix would never be *stable*. So a cut-off host, and a host that gave up on it once, would go back to the build with the bug. It would need its own copy of stages, deadlines, proofs and endings, and no secret could be rotated under it. |
| One mechanism: every pin is a rollout of some hosts | A service has one running rollout, and 200 methods rely on that. A pull request would stop the train for its waves. |
| The record, the order and the endings are one. A whole pin starts an ordinary rollout and holds commits back; any other is an assignment | Chosen. |

The guard for builds shipped by hand is now such a pin, of the kind `SHIPPED`, and `keeps_hotfix` is gone. `thaw --replace-hotfix` and `unpin` end it alike.

The first idea was to end the pin at the merge, and raise the floor to that commit. But the merged commit may then fail its canaries and be reverted, and the next
tree would remove the hotfix. So the pin stays until the stable release has that commit, lets only trees that have it through, and waits again after a revert or a force push.
A rollback to the hotfix puts the pin in force again.

The release of a ref has as its `commit` the newest commit of the branch that it contains. With the ref's own commit there, `where` called every live commit "held". The price
showed in the first run on a real fleet: `--release A` found the hotfix on top of A. Searches now go by the ref's own commit.

A hotfix on an older base takes live commits away for as long as it lasts. To merge the live commit into it would run a tree that nobody has seen, and to refuse it would make
a person race a train in an outage. The train stops at the order, and the pin says how many it lacks.

## A pin of some hosts

It has a permit group of its own, so P4 and P5 need nothing new, and nor does the agent.

- **A host is pinned only once its wave switches it.** To pin all at the start would let them fetch early. But those that wait would be assigned "the stable release" outside
  of any rollout: they would flip back from a running candidate, and jump together at each success.
- **Waves are shares of the pin's hosts,** and not of the service's. A pin may be of one region or one shard.
- **A count leaves each stage half of its hosts.** At first it filled the earliest stage, as the safest place. Three pinned hosts then left the train nowhere to begin, and
  a pin that waited for its merge waited for ever. `explore --with pins,shards` showed that, and that hosts were pinned in a stage with no release to fall back on.
- **A verdict bars nothing.** A bar needs proofs and a control, and three hosts give weak ones. The same bytes may be merged an hour later.
- **A rollback ends every pin of a ref.** Git could say whether the ref has the withdrawn commits, but not whether it has copied them. Pins of older releases stay: to end
  them would stop healthy programs in order to move them forward.
- **Settings follow the stable release's,** through the pin's waves, since a secret may have been revoked and a comparison needs equal settings. A hold is the exception.

## Unmerged code

A deployer can already ship any bytes. What is new is that code which nobody has reviewed runs on a builder, and that a name, and no bytes, is trusted. So the right is a flag
in the certificate beside the role, whose order stays as it is. A whole commit id can stand for the ref, against a push between the review and the build.

Each such build has a workspace and a user for that one build. One for all refs would let a pull request poison a hotfix. It reads the shared cache through an address that drops
writes. Without a shared cache it is a cold build. An overlay on the branch's home folder would mend that, but its files belong to another user.

## Recognising the merge

Builders look for the commit of the branch that *brings* the change: it contains the ref and its parent does not, or applying the change does nothing after it and something
before it. `git cherry` was the first idea. It misses squashes, and still says yes after a revert, as ancestry does. A pick with resolved conflicts shows only by the line of `-x`.

## What a second reading found

Each was shown by a test before it was mended. `explore` had found none of them.

| Fault | Rule now |
|---|---|
| A hold during a rollback's turns replaced the waiting hosts' assignment, so three replicas of three stopped together. | It is refused. To carry the turns into the hold would make a hold that restarts its hosts. |
| The hosts of a pin that a rollback had ended kept to `keep: 2` until the last call, when both live replicas stopped. | They keep the even pace of any rollback. |
| A hold of a borrowed host kept the commit that it was trying, whatever the verdict. | It is refused. |
| In the last wave, the `unpin` that the train was waiting for let one host of four make a success. | Hosts that return count again while the rollout lacks over half of the members. |
| A pinned ref went on with the very bytes that had failed on the canaries, and its pin kept them from being barred. | One failure stops its waves. It takes two to end a pin that is in force, since that may be a hotfix. |
| A ref that failed `source.verify`, or was killed, was built again and again, ahead of every commit. The record of its first failure went with its workspace. | The service's workspace keeps that record. |
| A pin of the whole service with `--for` replaced a hotfix, and its end brought back the build from before that. | It is refused. |

## Three suspicions, all true

Each was shown by a test before it was mended.

**A hotfix that was merged as several commits** was known by the last. With the first one held, all four hosts got half of the fix. So they did after a revert of it, which nobody had suspected.

| Which commits belong to the merge | Result |
|---|---|
| All between the ref's base and the merge | It needs no builder, but any held commit would stop the train, and any revert would make the pin wait for a person. |
| Those that touch the ref's files | The same, in a busy file. |
| Those whose undoing, on top of the merge, takes some of the change away | Chosen. It costs two merges in git for each commit that touches those files. A conflict counts as a part. |

**An open pin whose first wave had not begun** was in no goal, so its secrets were collected, and its host could never start it. Its release now counts among the live settings.

**A hold pinned the release that a host was assigned.** That restarted a deferred host, and equally one that was still fetching or was on its fallback. The leader now adds to the order
which hosts serve something else, and the hold is refused. To hold what they serve would be more useful. But reports lag, and a host that had just switched would be sent back.
