# Rotating the fleet's keys

`fleetwave keys rotate` puts new keys in use, and `fleetwave keys retire` (the *retirement*) ends the trust in the old
ones. The *root* is the certificate that all others descend from, and a *thief* is someone who has stolen the old keys.

## The problem

One key issues certificates and signs goals, and one secret makes the hosts' proof keys. Every controller has both, and so
does the folder of every controller that was ever removed. They had to become replaceable, with nobody locked out, in a
fleet where some hosts are always switched off.

## Options

These were reasoned about. Only the last was built.

- **Three steps: trust the new root, use it, drop the old.** Each waits for every node, and among 120,000 there is always
  one that is off. It also needs a record of who has renewed, which is a log entry for each host.
- **A root that is kept offline, and a signing key under it.** It moves the problem up a level, and gives a ten-minute
  installation a key ceremony.
- **Each root endorses the next.** Servers show all the roots in the handshake, and member lists, signatures and marks
  carry them. Any node can pass a new root to any other, so "trust" is not a step. Goals and grants go without, because
  every host gets them often, and always behind a member list.

## How it works

- **The private keys** travel in the member list, encrypted with HPKE to each controller's own key. Fetching them from
  the leader would have lost them with the leader. This way they are as durable as the decision, they survive a restore
  as the member list does, and a controller that was down finds them when it catches up.
- **A host that missed the retirement** has a certificate that counts for nothing. But the log knows its public key, and the
  handshake proves that it holds that key. So it may make one call, `Renew`. Whoever has the old root can make any
  certificate, but not for a key in the log that they also hold. Two things in `Renew` trusted the certificate and had to
  change: it moved a node's address before it checked the key, and it renewed any admin that the log had not heard of.
- **Servers are waited for.** Renewing needs a leader, and electing one may need the late controller or store. The leader
  shakes hands with each before it retires a key.
- **Goals** get a new epoch, so relays and hosts replace them. **Proofs** count under both secrets until the retirement.
- **Three things stay good under a retired key** (`Identity.Recall`). A goal on the host's own disk, because a cut-off
  host must still start its last good build. The signature on a build that is being fetched, because a goal names its
  hash; an upload needs a new one. And a store's mark, because its fence is signed once in a term: refusing it would
  leave a bare majority unable to restart. So a stolen store together with a retired key can invent a mark, and make a
  bare majority wait.
- **A member list under newer keys outranks any version.** Otherwise a thief could sign version 2^63, and the node would never
  hear of the retirement.

**A wrong guess:** that `Renew` was then safe. Any caller that gave an order had its key put into the log, because the
first admin needs that. So a thief made up an admin, gave one order, and was renewed for ever. `chaos --chores theft`
found it. Now only the first admin gets in that way, and one who rotates the keys. From the rotation on, a certificate
of the old root gives no order, and passes on nobody's call, unless the log has its key in that role.

## What it does not do

Until the retirement the thief is a controller. A node that the thief reaches first can be given a successor of the
thief's own, and is lost. Nodes' own keys do not change: a stolen one is revoked. Servers show about 500 bytes for each root
in every handshake, so there can be 30.

## Tests

`TestRotateTheKeysUnderLoad` rotates twice on twelve real processes: between two waves, with a bare majority, just
before all controllers are killed, and with a host and an operator away for both. `keys.txtar` adds a controller in the
middle, and restores a backup from before. With `Open` put back for marks, and then for signatures, the first test fails
each time.

A retirement makes every host connect again at the same moment. In one run on `fleetwave dev --hosts 20` (60 hosts), with
`keys retire` during the last bake, the leader heard no host at 13.4 s and all at 14.9 s. The rollout succeeded. Nothing
larger has been tried.
