package state

import (
	"fmt"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/restore"
)

// mergeLateMemberList is MergeMemberList for a list that turns up after the restored fleet has begun to work.
func (s *State) mergeLateMemberList(from string, other *api.MemberList) {
	s.editMembers().MergeMemberList(other)
	for _, svc := range s.Services() {
		svc.editBranch().ReviewStores()
		s.refresh(svc)
	}
	s.Record(from, "brought back revocations or servers that a restore had lost")
}

// beginTerm applies a leader's first command, which repairs the state if the election may have lost entries.
//
// The rollback at a rollout's deadline is the only decision that is shown while it could still be lost. If it was among
// the lost entries, operators have seen a rollback that this state lacks, and the rollout must not go on. The fleet's
// time (see Clock) cannot rule that out, because the entries that advanced it may be lost too. So a running rollout is
// rolled back if its deadline may have passed. A provisional ending gives way by the same rule.
func (s *State) beginTerm(begin *api.BeginTerm) {
	if len(s.MemberList().Servers) == 0 || begin.GetLostEntries() {
		s.Data().History = fmt.Sprintf("%d-%d", s.Now().WallUnixMs, s.Serial())
	}
	if len(s.MemberList().Servers) == 0 {
		s.editMembers().Found(begin)
	}
	_ = s.migrateTo(leastVersion) // This controller supports it.
	if !begin.GetClockRan() {
		s.editMembers().AgeTokens(begin)
	}
	if !begin.GetLostEntries() {
		return
	}
	byOperator := begin.GetByOperator() || s.Data().FromBackup
	s.Data().JumpedOnlyByStores = begin.GetByStores() && s.HasEveryDurableEntry()
	s.Data().Serial = max(s.Serial()+restore.SerialJump, begin.GetMinSerial())
	s.Data().JumpedTo, s.Data().JumpedAt = s.Serial(), s.Index()
	s.Data().ExtendsPermits, s.Data().GrantsLongPermits = true, true // A lost entry may have said so.
	s.editMembers().RecoverNodes(begin.GetMemberList())
	if byOperator {
		s.editMembers().ReissueMemberList(func(r *api.MemberList) { r.RestoredTerm = begin.GetTerm() })
		s.Data().Tokens = nil // Any of them may have been used, or have expired, in what was lost.
		s.ageSecrets()
		s.editMembers().ProlongDrains()
	}
	for _, svc := range s.Services() {
		s.keeper(svc).BeginAfterLoss(begin, byOperator)
		svc.editBranch().ReviewStores()
		if s.reissueGoal(svc); svc.EndedIndex == s.Index() {
			svc.RollbackEpoch = svc.Goal.Epoch
		}
	}
	s.Data().FromBackup = false
}
