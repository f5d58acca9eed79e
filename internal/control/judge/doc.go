// Package judge decides which commits of a branch are held, and which are to be reverted. Evidence goes in, and verdicts and
// wanted work come out. It has no memory and no clock: what must last is in each commit's api.Trial.
//
// Every waiting commit is built on those before it, less the ones that are left out. These trees are the line (line.go).
//
//   - A commit whose tree fails, where the tree before it does not, is a suspect. Later trees are built without it at once, and
//     without whatever needs it. firstcommit.go has the rule for a commit with no tree before it.
//   - A round builds two trees anew, one with the suspect and one without, and gives each a whole bake (rounds.go). The suspect
//     loses if it alone fails. If both fail, nothing is learnt.
//   - After one loss it is held, and the trees without it may ship. Passing frees it (trial.go).
//   - After two it is named. It is reverted only once it has gone on losing for source.revert_after, and has been tried with
//     everything that may be its fix (verdict.go).
//
// A hold can be undone and nobody waits for it, so it may be quick. A revert cannot, and nobody waits for that either, so it is slow.
// Some commits are never left out (guard.go). They have the same trial, and the train waits for them.
//
// On a busy branch with slow builds, a commit is also a suspect if it fails alone on the stable release (probes.go). Many can be at once.
//
// agenda.go says how urgent each tree and each round is. Package planner chooses among the trees that are not urgent.
package judge
