package statetest

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/records"
	"github.com/fleetwave/fleetwave/internal/control/schema"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/statelog"
)

// Only a test's first commands are mirrored, and only while the fleet is small. Long tests repeat themselves.
const mirroredCommands, mirroredHosts = 400, 2000

// auditEvery is how many commands pass between two comparisons of the whole state with its records.
const auditEvery = 16

// A mirror turns a state's changes into records, as a leader does.
type mirror struct {
	of       *state.State
	encoder  *schema.Encoder
	commands int
}

// Apply also fails the test if the log of records would refuse what the rules have changed, or would miss some of it.
func (l *Log) Apply(index uint64, cmd *api.Command) state.Result {
	l.T.Helper()
	m, serial := &l.mirror, l.Serial()
	if m.commands++; m.commands > mirroredCommands || l.Host(mirroredHosts) != nil {
		return l.State.Apply(index, cmd)
	}
	isNew := m.of != l.State
	if isNew {
		m.of, m.encoder = l.State, schema.NewEncoder(records.New(), l.Data())
	}
	result := l.State.Apply(index, cmd)
	var err error
	if isNew {
		_, err = m.encoder.Update(l.Data(), l.Nodes(), func(*api.ServiceRecord) bool { return true })
	} else if _, err = statelog.Changes(m.encoder, l.State, serial, cmd); err == nil && m.commands%auditEvery == 0 {
		err = statelog.Audit(m.encoder, l.State)
	}
	if err != nil {
		l.T.Fatalf("after %v: %v", cmd, err)
	}
	return result
}
