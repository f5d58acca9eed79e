package state

import (
	"bytes"
	"crypto/sha256"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// The policy on record may be older than that of a rollout which keep takes over, and ask for less. This file takes the rollout's own
// through a restore, in the goal.

// runningPolicy returns the goal's fields for that. They are empty unless a rollout has reached hosts.
func (svc *Service) runningPolicy() (policy *api.Policy, comparisons []byte) {
	r := svc.Running()
	if len(r.GetWaves()) == 0 {
		return nil, nil
	}
	policy = proto.CloneOf(r.Policy)
	policy.Comparisons = nil
	return policy, comparisonsDigest(r.Policy)
}

// comparisonsDigest is empty if the policy has none.
func comparisonsDigest(policy *api.Policy) []byte {
	if len(policy.GetComparisons()) == 0 {
		return nil
	}
	only := &api.Policy{Comparisons: fleet.PolicyWithoutLogins(policy).Comparisons}
	data, _ := proto.MarshalOptions{Deterministic: true}.Marshal(only) // It has been through the log.
	sum := sha256.Sum256(data)
	return sum[:]
}

// lostPolicy returns the policy of the rollout that is running in a goal. If some of that cannot be known, the record's stands in for it,
// and lacks says what.
func (svc *Service) lostPolicy(last *api.Goal) (policy *api.Policy, lacks string) {
	if last.RunningPolicy == nil { // Version 0.3.0 made the goal.
		return svc.Spec.Policy, "policy"
	}
	if policy = proto.CloneOf(last.RunningPolicy); len(last.RunningComparisons) > 0 {
		policy.Comparisons = proto.CloneOf(svc.Spec.Policy).Comparisons
	}
	if !bytes.Equal(comparisonsDigest(policy), last.RunningComparisons) {
		lacks = "comparisons"
	}
	return policy, lacks
}

// checkedLess ends the reason for which keep pauses a rollout whose policy lacks something.
const checkedLess = ", and it would be checked less than was meant"

// checkResumeCompares refuses to resume such a rollout once the file has other comparisons, which its operator would expect it to make.
func (svc *Service) checkResumeCompares(r *api.Rollout) error {
	inFile := comparisonsDigest(svc.Spec.Policy)
	if strings.Contains(r.PausedBy, checkedLess) && inFile != nil && !bytes.Equal(inFile, comparisonsDigest(r.Policy)) {
		return reject(Conflict, "rollout %s would not make the comparisons of the file, which came after `keep`: "+
			"run `fleetwave abort %[1]s`, and ship its build again", r.Id)
	}
	return nil
}
