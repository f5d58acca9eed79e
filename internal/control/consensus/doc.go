// Package consensus keeps the controllers' replicated log. It is hashicorp/raft behind a guard, which makes Raft safe
// for a controller that returns with an old or an empty disk. It knows nothing of what the commands mean.
//
// # Why Raft needs a guard
//
// Raft relies on each node remembering its current term, its vote, and the entries that it acknowledged. A disk that was
// wiped, restored from a backup or lost synced writes breaks those promises, and an old disk looks healthy from the
// inside. So no controller trusts its own disk when it boots, unless a record in the machine's memory shows that only
// its process has restarted.
//
// # Terms
//
//   - A position is the term and index of a log entry.
//   - A booting controller is vouched for when others have told it an upper bound on all that it may have promised. The
//     bound is a term, and a position called its catch-up point.
//   - To fence a node is to raise its term, so that it refuses leaders and candidates of earlier terms.
//   - A witness is a store that keeps the leader's latest mark: the signed position of the last committed entry.
//     Witnesses vouch for a controller when only a bare majority is up, since its peers alone then cannot.
//   - An entry is committed, as in Raft, once a majority has it. It is durable once every voter
//     has it, or it is committed and a witness has marked it. A durable entry survives any one bad disk.
//   - An intent is a leader's notice, in the log, that the witnesses must not vouch until it is closed.
//   - An era is a range of a million terms. When the witnesses or an operator vouch, the term jumps to a new era.
//
// # Invariants
//
//   - A controller does not start Raft until it has been vouched for. It then votes only in later terms, and never for
//     a candidate, itself included, whose log ends below its catch-up point.
//   - The caller must show a decision to nobody until it is durable (Term.MakeDurable).
//   - An entry that is committed but not durable can be lost, but only at the start of a new era. The next leader can
//     therefore tell (Term.LostEntries), and a follower that has applied a lost entry rebuilds its state.
//   - From when an intent is durable until it is closed, no committed entry is lost or replaced (Term.OpenIntent).
//   - No durable entry is lost, provided that at most one controller at a time lacks data that it once had and, if
//     witnesses are needed, the store with the latest mark reports it truthfully.
//   - Once an operator has restored the log, a controller that has heard of that votes for no log from before.
//   - However many controllers lack data, no entry is lost that some store's mark still covers.
//
// test/model/guard.pml and reboot.pml check these rules.
//
// node.go is a controller's life cycle, and term.go a leader's interface. boot.go decides whether a controller may
// start, and guard.go gathers the evidence. durability.go has the witnesses mark the log.
// bounds.go measures the time that is lost with entries. transport.go and receive.go filter what Raft sends
// and receives, over the connections of package guardcall. disk.go and folder.go store the log.
package consensus
