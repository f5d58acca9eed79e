// Package rollout answers the question: what is this rollout's next step? It decides when a wave opens, whether a build is bad, and when a
// rollout has succeeded. It judges a run on the canaries by the same signals. Each answer is a Decision: a command, or the reason to wait.
//
// A Term has what all of a leader's decisions share (term.go), such as which hosts and racks are silent (presence.go) and when an
// exclusion ends (exclusions.go). A Tracker follows one service (tracker.go), with:
//
//	silence.go      which silent hosts leave the count
//	overdue.go      which hosts have missed a rollback's deadline
//	abandoned.go    whether most hosts have given up on the stable release
//	replicas.go     which hosts can be relied on to stay up, by standing.go and the proofs in witnesses.go
//	budget.go       which hosts may go down now, counted by shards.go; every kind of turn comes from it
//	turnsback.go    the turns of a rollback; deferrals.go and drains.go have those outside any rollout
//	leftbehind.go   which old releases the goal must name
//
// A bake watches one release on some hosts (bake.go, with the signals in traffic.go, comparison.go and oldanswers.go). It is a canary run (canaryrun.go)
// or a running rollout (progress.go). A rollout also has:
//
//	waves.go        when a wave opens, and when it is finished; wavehosts.go chooses its hosts
//	widening.go     when a wave whose only host fails requests takes another
//	baseline.go     what a last wave is compared with; figures.go measures that
//	turns.go        which hosts may switch, under max_unavailable and min_healthy
//	verdict.go      when to roll back, on the grounds in evidence.go and secondhost.go; undecided.go says when that bars nothing
//	attestation.go  the proofs that a success needs; servedbakes.go says which may be from before a reboot
//	victims.go      which lost hosts stay in the count; leavers.go has those that left the fleet, and firstrack.go the next try
//	stragglers.go   which hosts are far behind; hostnotes.go puts these findings in the log
//
// The tests in this folder play whole terms against simulated hosts, so they also cover the packages train and leader.
package rollout
