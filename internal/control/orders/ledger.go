// Package orders answers the question: who ordered what, and what was the answer? It keeps the audit record, the receipts of orders that
// have an idempotency key, and the time of the last command.
//
// An author's key belongs to one order. A repeat of that order gets the first answer, even if that was a refusal.
package orders

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A Ledger is the fleet's own part of the replicated state. Every other part of the state reads the time from it, and writes to its audit record.
type Ledger struct {
	data        *api.Snapshot
	recordsMade uint64
	// service is the one that the command being applied is about, if any.
	service string
}

// NewLedger takes over a snapshot.
func NewLedger(data *api.Snapshot) *Ledger { return &Ledger{data: data} }

// CloneData replaces Data by a deep copy, in which any message may then be changed.
func (l *Ledger) CloneData() { l.data = proto.CloneOf(l.data) }

// Data returns the state's own messages, but for the nodes. Only package schema may change them, and Follow must then be told.
func (l *Ledger) Data() *api.Snapshot { return l.data }

// Version is the number of migrations that have been made.
func (l *Ledger) Version() uint32 { return l.data.Version }

// FleetTime is the fleet's time at the last command.
func (l *Ledger) FleetTime() time.Duration { return fleet.Millis(l.data.Now.FleetMs) }

// Secrets returns the versions of secrets that are kept, oldest first. The state never has their values in the clear.
func (l *Ledger) Secrets() []*api.Secret { return l.data.Secrets }

// Index is the number of the last command applied.
func (l *Ledger) Index() uint64 { return l.data.Index }

// Now is the time of the last command.
func (l *Ledger) Now() *api.Stamp { return l.data.Now }

// Serial rises with every change.
func (l *Ledger) Serial() uint64 { return l.data.Serial }

// AdvanceClock takes the time of a command. The fleet's time never goes back.
func (l *Ledger) AdvanceClock(to *api.Stamp) {
	l.data.Now = &api.Stamp{FleetMs: max(l.data.Now.GetFleetMs(), to.GetFleetMs()), WallUnixMs: to.GetWallUnixMs(), ClockRun: to.GetClockRun()}
}
