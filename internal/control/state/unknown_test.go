package state_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAnOlderLeaderShipsNothingUnderASettingThatItWouldIgnore(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	running := opened(l, "v2")
	newer := protowire.AppendVarint(protowire.AppendTag(nil, 99_999, protowire.VarintType), 1)
	l.Svc().Spec.Policy.ProtoReflect().SetUnknown(newer)
	l.Svc().Running().Policy.ProtoReflect().SetUnknown(newer)
	l.Data().Nodes = l.Nodes()
	l.State = state.Load(l.Data())
	l.Derive()
	rejected(l, succeed(running, 3), "upgrade the one that leads")
	l.Must(rollback())
	rejected(l, Start("v1"), "upgrade the one that leads")
}
