// Package leader answers the question: which service is due, and what may be shown? It asks the packages train and rollout for each
// service's next command, puts those and the operators' orders in order, and grants the permits.
//
// A Leader lives for one term. Reports, orders and the time go in. Commands for the log, goals for the hosts and
// challenges come out, each with its reason. It touches no socket, disk or clock, so the simulator runs this same code.
// Nothing that it holds needs to survive it: whatever the next leader must know is in the replicated state.
//
// The driver of a Leader has three duties:
//
//   - commit each Proposal, apply it to the replicated state, and then call Resolved;
//   - call Durable as entries become safe from the loss of a controller's disk, since nothing is shown before that;
//   - confirm that it still has a majority after it receives a request for permits, and before it calls Grant.
//
// # Where things are
//
//	schedule.go     which services a step examines
//	service.go      the order of one service's commands
//	permits.go      which permits are granted, and when they have all expired
//	durability.go   what is safe to decide and to show; intent.go has the log's notice of an ending
//	status.go       the status of a service or a host; where.go has that of a commit
package leader
