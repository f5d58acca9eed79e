package controller

import (
	"bytes"
	"io"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/schema"
)

// A Translator applies commands by the rules that they were written for, and returns the records that each has changed.
type Translator struct {
	machine *machine
	encoder *schema.Encoder
}

// NewTranslator starts from the empty state.
func NewTranslator() *Translator { return &Translator{newMachine(), schema.NewReplayEncoder()} }

type oldState interface {
	Data() *api.Snapshot
	NodesSince(serial uint64) []*api.Node
}

func (t *Translator) state() oldState {
	if t.machine.legacy != nil {
		return t.machine.legacy
	}
	return t.machine.state
}

// Snapshot translates a snapshot, and goes on from there.
func (t *Translator) Snapshot(old []byte) ([]byte, error) {
	if err := t.machine.Restore(io.NopCloser(bytes.NewReader(old))); err != nil {
		return nil, err
	}
	if s := t.state(); s.Data().Index > 0 {
		if _, err := t.encoder.Update(s.Data(), s.NodesSince(0), func(*api.ServiceRecord) bool { return true }); err != nil {
			return nil, err
		}
	}
	return proto.Marshal(t.encoder.Table().Whole())
}

// Entry translates the next entry.
func (t *Translator) Entry(entry *raft.Log) ([]byte, error) {
	cmd := &api.Command{}
	if err := proto.Unmarshal(entry.Data, cmd); err != nil {
		return nil, err
	}
	before, serial := t.state(), t.state().Data().Serial
	t.machine.Apply(entry)
	s := t.state()
	// The rules of 0.2.0 repair every service as they take over, and a registration can dispute another service's build.
	anyService := s != before || cmd.GetRegisterBuild() != nil || cmd.Service == "" && cmd.Kind != nil
	batch, err := t.encoder.Update(s.Data(), s.NodesSince(serial), func(svc *api.ServiceRecord) bool {
		return anyService || svc.Spec.Name == cmd.Service || svc.ChangedIndex == entry.Index
	})
	if err != nil {
		return nil, err
	}
	return proto.Marshal(batch)
}

// Check returns an error unless the batches so far give exactly the state that the commands do.
func (t *Translator) Check() error {
	data := t.state().Data()
	data.Nodes = t.state().NodesSince(0)
	defer func() { data.Nodes = nil }()
	return schema.Audit(t.encoder.Table(), data)
}
