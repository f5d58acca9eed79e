package told

import (
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
)

// This file has the rules for keys, for what an order may hit, and for freezes and approvals.

// A receipt is the first answer to a key.
type receipt struct {
	Order
	Answer
	at Moment
}

// sameOrder reports whether two requests ask for the same thing. They may differ in their keys, in the fields that only say when
// to refuse them, and in any others that are named.
func sameOrder(a, b Request, alsoIn ...protoreflect.Name) bool {
	content := func(request Request) proto.Message {
		m := proto.Clone(request).ProtoReflect()
		for _, name := range append(alsoIn, "key", "freezes", "begun_fleet_ms", "keep_others_changes") {
			if field := m.Descriptor().Fields().ByName(name); field != nil {
				m.Clear(field)
			}
		}
		return m.Interface()
	}
	return reflect.TypeOf(a) == reflect.TypeOf(b) && proto.Equal(content(a), content(b))
}

// checkKey reports whether an order's key is new. If not, a repeat must get the first answer, and any other order a refusal.
func (m *Model) checkKey(o Order, a Answer) (fresh bool) {
	key := o.Request.GetKey()
	i := slices.IndexFunc(m.receipts, func(r receipt) bool { return r.By == o.By && r.Request.GetKey() == key })
	if i < 0 {
		m.receipts = append(m.receipts, receipt{o, a, m.now + 1})
		return true
	}
	first := m.receipts[i]
	switch repeats := sameOrder(first.Request, o.Request); {
	case !repeats && a.Refusal == "":
		m.violate("key-confirms-another-order", "the key %s belongs to {%v}, and {%v} was confirmed with it", key, first.Request, o.Request)
	case repeats && ((first.Refusal == "") != (a.Refusal == "") || a.Refusal == "" && first.Rollout != a.Rollout):
		m.violate("repeat-gets-another-answer", "the key %s got %+v, and then %+v", key, first.Answer, a)
	}
	return false
}

// checkTarget requires that a rollback or an approval hits what it names, and that two which are given on one state do no more than one.
func (m *Model) checkTarget(e event) {
	hit := e.rollout(e.Rollout)
	switch request := e.Request.(type) {
	case *api.RollbackRequest:
		if named := e.rollout(request.Rollout); named != nil && fateOf(named) != undone {
			m.violate("wrong-target", "the rollback of rollout %s has not undone it", named.Id)
		}
		if to := e.rollout(request.To); to != nil && e.Stages[0].Stable.GetBuild() != to.Release.Build {
			m.violate("wrong-target", "the rollback to rollout %s has led to build %s", to.Id, short(e.Stages[0].Stable.GetBuild()))
		}
		if request.StopFirst && request.Secret == "" && len(e.undone) == 0 {
			return // It only stops the programs of what has been rolled back already, whichever of those rollouts its answer names.
		}
	case *api.ApproveRequest:
		if request.Build != "" && request.Build != hit.GetRelease().GetBuild() || request.Rollout != "" && request.Rollout != e.Rollout {
			m.violate("wrong-target", "{%v} has approved rollout %s", request, e.Rollout)
		}
	default:
		return
	}
	for _, other := range m.receipts {
		unknownToIt := e.GivenAt < other.at && other.at < m.now
		alike := leavesTheChoice(other.Order) && leavesTheChoice(e.Order) && sameOrder(other.Request, e.Request, "rollout", "secret_version")
		if unknownToIt && other.Refusal == "" && other.Rollout != e.Rollout && alike {
			m.violate("two-orders-do-more", "%s and %s gave {%v} on one state, and hit rollouts %s and %s", other.By, e.By, e.Request, other.Rollout, e.Rollout)
		}
	}
}

// leavesTheChoice reports whether an operator has named neither what to act on nor where to go.
func leavesTheChoice(o Order) bool {
	rollback, _ := o.Request.(*api.RollbackRequest)
	return o.LooksUp && rollback.GetTo() == ""
}

// checkFreezeAndBar requires that an order ends no freeze and lifts no bar but the one that it names.
func (m *Model) checkFreezeAndBar(e event) {
	switch request := e.Request.(type) {
	case Thaw:
		if m.freeze != "" && request.Freeze != m.freeze {
			m.violate("wrong-target", "the thaw of freeze %s has ended freeze %s", request.Freeze, m.freeze)
		}
	case *api.LiftBarRequest:
		if bar := m.bars[request.Build]; bar != "" && request.Bar != bar {
			m.violate("wrong-target", "the order to lift bar %s has lifted bar %s", request.Bar, bar)
		}
	}
	m.freeze, m.bars = e.Service.GetFreeze(), map[string]string{}
	for _, barred := range e.Service.GetBarred() {
		m.bars[barred.Build] = barred.Bar
	}
}

// followFreeze requires that nothing sets out from a freeze or a rollback until a thaw, unless its order says so.
func (m *Model) followFreeze(e event) {
	ship, _ := e.Request.(*api.StartRolloutRequest)
	for _, r := range e.accepted {
		frozen := m.frozenAt != 0 || len(m.teams.fleetFreezes) > 0
		if frozen && r.StageIndex == 0 && !m.bringsOnlyUrgentVariables(r) && !ship.GetDespiteFreeze() && !m.shipsHotfix(r) && !m.bringsOnlySecrets(r) {
			m.violate("freeze-ignored", "rollout %s has set out while the service is frozen", r.Id)
		}
	}
	switch request := e.Request.(type) {
	case Freeze:
		m.frozenAt = m.now
	case *api.RollbackRequest:
		if request.Secret == "" && len(e.undone) > 0 {
			m.frozenAt = m.now
		}
	case Thaw:
		m.frozenAt = 0
	}
}

// The API uses one message for a freeze and a thaw, and one for the orders about a commit. These types tell them apart.
type (
	Freeze struct{ *api.ServiceOrder }
	Thaw   struct{ *api.ServiceOrder }
	Hold   struct{ *api.CommitOrder }
	Free   struct{ *api.CommitOrder }
	Accept struct{ *api.CommitOrder }
)

// followApprovals requires that a build enters a stage that needs an approval only if some answer has said that it was approved.
func (m *Model) followApprovals(e event) {
	if _, ok := e.Request.(*api.ApproveRequest); ok {
		m.approved[e.rollout(e.Rollout).GetRelease().GetBuild()] = true
	}
	for _, r := range e.accepted {
		if stages := e.Service.Service.Stages; len(stages) > 0 && stages[r.StageIndex].Approval && !m.approved[r.Release.Build] && !m.bringsOnlySecrets(r) {
			m.violate("unapproved", "rollout %s takes build %s to stage %s", r.Id, short(r.Release.Build), r.Stage)
		}
	}
}
