// Package swarm decides who talks to whom, and which piece of a build to ask of which neighbour. It touches no socket,
// disk or clock: events and the time go into a Node, and Step gives out what to send. Package transfer runs it on real
// connections, and the lab runs the same code on modelled ones.
//
// Inside a rack, hosts tell each other what they have and pull the rarest piece. Across a boundary, a piece is to pass
// once. So pieces are dealt into eight lanes, and a Layout names for each lane the rack gateway through which it enters a
// rack and the gateway through which it enters a region. A region has several gateway groups of gateways, which divide each
// lane among them. Its store, if it has one, mostly comes before them.
//
// Those names only say who goes first. Whoever imports a piece tells the others, who hold off; if nobody has, the next
// in line may after a moment. So no two views of the fleet need agree, and a dead or slow owner costs that moment.
//
// Nothing is tuned to a network. Windows follow the delays that requests meet, and deadlines follow what is usual.
package swarm
