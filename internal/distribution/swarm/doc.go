// Package swarm decides which nodes connect to each other, and which piece of a build to request from which peer. It
// is BitTorrent adapted to data centres, where links between racks and between regions are the scarce ones. It touches
// no socket, disk or clock: events and the time go into a Node, and Step returns what to send. Package transfer runs
// it on real connections, and the lab runs it on simulated ones.
//
// # Terms
//
//   - A piece is one chunk of a build as it travels: plain, compressed, or as a delta against a base build.
//   - A peer is a connected node. Its tier is its distance: the same rack, the same region, or another region.
//   - A peer that wants a build watches it, and is then told which pieces we have. Seen from one of our own
//     downloads, a peer is a source.
//   - A border is the edge of a rack or of a region. To import a piece is to fetch it across a border.
//   - Pieces are divided into eight stripes. For each stripe, the Layout names a rack gateway that imports it into each
//     rack, and a gateway that imports it into each region. A region has several gateway groups, each with a gateway
//     for every stripe, and they divide the pieces among them.
//   - A claim tells the other importers that a piece has been requested across the border, so that they need not.
//   - A peer is trusted while it is expected to deliver in good time. This is about speed only: package transfer
//     verifies every piece, whoever sent it.
//
// # How a piece travels
//
// Inside a rack, hosts announce what they have and request the rarest piece first, as in BitTorrent. Across a border,
// each piece should pass only once. So the importers of a stripe take turns: the first may request a piece as soon as
// it sees it outside, and each later one only after a further delay, if nobody has claimed it. A region's store, if
// it has one, takes its turn before the gateways, except at the start of a download. It waits for the hosts of its
// region for a limited time only, since no build is ready without it.
//
// A download that gets no piece by these rules for a while is starving, and may break them. One that gets no piece at
// all for several seconds is stalled, and connects to the stores directly.
//
// # Invariants
//
//   - The layout only says who goes first. Nodes need not agree on it: disagreement costs a duplicate piece, and a dead
//     or slow importer costs a delay.
//   - A peer answers each request with a piece or a refusal, roughly in order. Requests are never cancelled.
//   - A piece has at most one outstanding request that has not timed out.
//   - Request windows and timeouts follow from measured delays and rates, so nothing needs tuning to a network.
//   - The same calls in the same order give the same effects.
//
// layout.go chooses neighbours and gateways. node.go is the interface, and message.go the protocol. download.go tracks
// each wanted build, fetch.go, priority.go and pick.go make requests, and border.go holds the rules for importing. peer.go serves
// other nodes, estimator.go measures the network, and limits.go applies the operator's caps.
package swarm
