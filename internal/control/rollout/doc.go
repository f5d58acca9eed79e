// Package rollout decides what the leading controller does next: which commit ships, when a wave opens, whether a build
// is bad, when a rollout has succeeded, and who gets a permit.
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
// Once for each term (term.go):
//
//	reports.go      what the relays say about the hosts
//	stores.go       which builds the stores hold
//	durability.go   what is safe to decide and to show
//	status.go       the status of a service or a host; where.go has that of a commit
//
// Once for each service (service.go, which also orders the service's commands):
//
//	permits.go      which permits are granted, and when they have all expired
//	train.go        when the next rollout starts, and when its build is prefetched; search.go chooses the commit
//	departure.go    which commit a train with canaries will take, and whether it should wait for a later one
//	canaries.go     the groups of canaries; canaryplan.go gives them their runs and probes, and trials.go their rounds
//	stages.go       when a release passes a gate
//	wayback.go      whether hosts that cannot go back may stop a healthy program
//	overdue.go      which hosts have missed a rollback's deadline
//
// Once for each bake (bake.go, with the signals in traffic.go and comparison.go), which is a canary run (canaryrun.go) or a running
// rollout (progress.go). A rollout also has:
//
//	waves.go        when a wave opens, and when it is finished; wavehosts.go chooses its hosts
//	widening.go     when a wave whose only host fails requests takes another
//	baseline.go     what a last wave is compared with; figures.go measures that
//	turns.go        which hosts may switch, under max_unavailable
//	verdict.go      when to roll back, on the grounds in evidence.go and secondhost.go
//	attestation.go  the proofs that a success needs
//
// Package judge decides which commits are held and reverted, and package buildqueue which builder builds what.
package rollout
