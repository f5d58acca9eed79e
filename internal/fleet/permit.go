package fleet

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// NonceBytes is the length of the nonce in an ask or a challenge.
	NonceBytes = 16

	maxPathLength = 24
)

// A NonceTree lets one signature answer thousands of hosts, each of which can see that the answer is to its own ask.
type NonceTree struct {
	levels [][][]byte // leaves first
}

// NewNonceTree builds the Merkle tree of at least one nonce.
func NewNonceTree(nonces [][]byte) *NonceTree {
	level := make([][]byte, len(nonces))
	for i, nonce := range nonces {
		level[i] = leafHash(nonce)
	}
	t := &NonceTree{levels: [][][]byte{level}}
	for len(level) > 1 {
		next := make([][]byte, 0, (len(level)+1)/2)
		for i := 0; i+1 < len(level); i += 2 {
			next = append(next, pairHash(level[i], level[i+1]))
		}
		if len(level)%2 == 1 {
			next = append(next, level[len(level)-1])
		}
		t.levels = append(t.levels, next)
		level = next
	}
	return t
}

// Root returns the hash that the leader signs in a grant.
func (t *NonceTree) Root() []byte { return t.levels[len(t.levels)-1][0] }

// Path returns the hashes that lead from the i-th nonce to the root.
func (t *NonceTree) Path(i int) [][]byte {
	var path [][]byte
	for _, level := range t.levels {
		if sibling := i ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		i /= 2
	}
	return path
}

// Answers reports whether the path leads from a nonce to the grant's root. If so, the grant was made after the ask that
// carried the nonce.
func Answers(g *api.Grant, nonce []byte, path [][]byte) bool {
	if len(path) > maxPathLength {
		return false
	}
	hash := leafHash(nonce)
	for _, sibling := range path {
		hash = pairHash(hash, sibling)
	}
	return bytes.Equal(hash, g.GetRoot())
}

// Life returns for how long after its ask a grant lets a host with this goal activate a release in the scope. It returns
// zero if the grant does not cover the scope, or if the goal has changed for the scope's group in between.
func Life(g *api.Grant, goal *api.Goal, scope Scope) time.Duration {
	allowed := g.GetAllowed()
	if scope.Group != DrainedGroup && AssignsSingleRun(goal) {
		allowed = g.GetAllowedOnce()
	}
	for _, a := range allowed {
		if a.Service == goal.GetService() && ScopeOf(a) == scope && a.Epoch == GroupEpoch(goal, scope.Group) {
			return LifeOf(a)
		}
	}
	return 0
}

// LifeOf is the life of a permit that is asked for, or granted.
func LifeOf(a *api.Activation) time.Duration {
	switch {
	case a.GetLong():
		return LongPermitLife
	case a.GetExtended():
		return ExtendedPermitLife
	}
	return PermitLife
}

func leafHash(nonce []byte) []byte {
	sum := sha256.Sum256(append([]byte{0}, nonce...))
	return sum[:]
}

// pairHash orders its arguments, so that a path need not say which side each sibling is on.
func pairHash(a, b []byte) []byte {
	if bytes.Compare(a, b) > 0 {
		a, b = b, a
	}
	sum := sha256.Sum256(append(append([]byte{1}, a...), b...))
	return sum[:]
}

// Revoking reports whether a grant says that a pending change, such as a withdrawal, takes a release away from a group of hosts.
func Revoking(grant *api.Grant, service string, scope Scope) bool {
	return slices.ContainsFunc(grant.GetRevoking(), func(a *api.Activation) bool { return a.Service == service && ScopeOf(a) == scope })
}
