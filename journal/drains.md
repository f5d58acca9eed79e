# Draining hosts

## The problem

The only way to empty a host was to stop its agent and run a command there. That took no turn, and told no balancer. A first version of `hosts drain` stopped all eight frontends of a service at once, since it had no
`max_unavailable`, and `status` then suggested deleting the service.

## The order marks hosts, and each service takes its own turns

A host runs ten services, each with other shards. One turn for the whole host would need all of their budgets at the same moment, and a service with no replica to spare would keep nine others running.
So the order only marks the node. The leader then assigns nothing to that host in one service at a time, in a permit group of its own, so that a turn can be taken back.

| Question | Options | Chosen, and why |
|---|---|---|
| A service without bounds? | All at once, `total: 1`, or one drain at a time. | One drain at a time. Under `total: 1`, one broken host elsewhere would keep every drain waiting, although the file asks for no such thing. |
| Most of a service? | Refuse only an order for the whole fleet, and have the train wait while over half are drained. Or refuse at the order. | Refuse at the order, without `--allow-stop`. The operator is there to read it. After that, rollouts succeed on the rest, as after `hosts exclude --yes`. |
| Do canaries count in that half? | | No. A day of `explore` drained all four counted hosts unasked, because there were as many canaries. |
| How does an ending name them? | A list of their own, or with the excluded hosts. | With the excluded hosts, as pins are. That needed no new field, and the checkers knew it. |
| Who ends a drain in the goal? | The order itself, or the leader. | The leader. An order about nodes cannot wait for permits, so a host could still have stopped after the leader counted on it again. |
| A second order for a drained host? | Replace the first, or keep the longer. | Keep the longer. With the first, a colleague's `--for 2s` started the programs in the middle of a repair. |
| When is a host "drained" in `status`? | At its turn, or once it has stopped. | Once it has stopped. A host whose agent was halted was called drained while it served. A new leader cannot know this of a silent host, and calls it drained. |

## After a restore

The order is in the node's record, which a restore takes back, and the turn is in the goal, which hosts still have. If `keep` took only the goal, the leader would end the drain at once for lack of an order.
If it took neither, a host that had returned to service would be stopped again. So `keep` makes the orders agree with the difference between the record and the last goal. The reason and the end of a lost order are not recovered.

## Tests

`explore --days --with shards` gives these orders twice, late and across restores. Both failures in its first 60 days were the model's, which expected a commit to be live when every host was drained.
