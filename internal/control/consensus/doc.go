// Package consensus keeps the controllers' log: Raft, made safe for a controller that returns with an old or an empty
// disk. It knows nothing of what the commands mean.
//
// Raft trusts a node to remember three promises: its term, its vote, and the entries that it acknowledged. An old disk
// breaks them and looks sound from inside, so every boot is suspect. A node does not start Raft until others have told
// it an upper bound on all that it may have promised (verdict.go). It then starts above that term, and backs no
// candidate, itself included, whose log is below that floor.
//
// With only a bare majority up, the peers cannot give such a bound. For that case the stores are witnesses
// (witness.go), and a leader shows a decision only once it is durable: on one controller more than a majority, or
// committed and marked in a store (secure.go). What is committed but not durable can be lost when a witness vouches.
// The term number then leaps to a new era, which tells the next leader so (Term.LostEntries), and a follower that has
// applied a lost entry goes back (reconcile.go).
//
// Nothing durable is lost as long as at most one controller at a time lacks what it once had, and, if a witness is
// needed, the store that holds the last mark tells the truth. model/guard.pml checks these rules.
package consensus
