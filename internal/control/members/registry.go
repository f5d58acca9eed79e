// Package members answers the question: which nodes belong to the fleet? It has the rules for enrolment, tokens, labels, access and keys,
// and finds hosts by name, number, region, rack and label.
//
// A host keeps its number for good, a revocation never ends, and a node or a member list is replaced and never changed.
package members

import (
	"cmp"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A Registry answers questions about the fleet's nodes, keys and tokens. An Editor changes them.
type Registry struct {
	*orders.Ledger
	// These two index the ledger's data.
	*directory
	revoked *revocations

	services Services
	// original is set in place of services in a dry run, and has those of the real state. It may only be asked.
	original Services
}

// Services is what the rules for nodes ask of the fleet's services, and tell them.
type Services interface {
	// CheckLabels refuses new labels with which a host would get a release without its gate, or lose files or data that a program needs.
	CheckLabels(host *api.Node) error
	// GivesMoreSecrets reports whether any service gives a host a secret that it would not give to another.
	GivesMoreSecrets(host, than *api.Node) bool
	// CheckNoLastCopy refuses to let a store go if no other is known to have one of its builds.
	CheckNoLastCopy(n *api.Node) error
	// LosingMostTo names the services that would have most hosts of a stage out of the count, if these were too. WaiveFloor says that
	// such an order has been confirmed.
	LosingMostTo(hosts *roaring.Bitmap) []string
	WaiveFloor(hosts *roaring.Bitmap)
	// ForgetEndedWaivers follows the end of exclusions.
	ForgetEndedWaivers()
	// StoppedMostlyBy names the services that would have over half of their hosts drained, or of a stage out of the count, if these were drained.
	StoppedMostlyBy(hosts *roaring.Bitmap) []string
	// KeptDrained returns the hosts that have had their turn to drain in some service that does not wait for `keep`.
	KeptDrained() *roaring.Bitmap
	// CheckNoLossOn refuses an order about hosts of a service that waits for `keep`.
	CheckNoLossOn(hosts *roaring.Bitmap) error
	// ReadersBounds returns the bounds that a data service takes over from the programs that it restarts.
	ReadersBounds(service string) []fleet.LabelBound
	// LastShipments returns the last shipment of each member of a family.
	LastShipments(family string) []*api.Shipment
	// CheckDataToReturnTo says which data a service's earlier settings would lack. Its error completes "that release".
	CheckDataToReturnTo(service string, earlier, present *api.Run) error

	// Uncount takes hosts out of the count of every running rollout, and Recount puts them back wherever they have a place.
	Uncount(hosts *roaring.Bitmap)
	Recount(hosts *roaring.Bitmap)
	// Relabelled does whichever of those a host's new labels call for. It is given the host as it was.
	Relabelled(former *api.Node)
	// ForgetStore removes a store from the holders of every build.
	ForgetStore(name string)
	// ReissueGoals has every goal signed and sent anew.
	ReissueGoals()
	// RelayRetired says that a relay has gone, and with it any goal that only it had kept.
	RelayRetired()
}

// NewRegistry takes over a snapshot, and takes its nodes out of it.
func NewRegistry(data *api.Snapshot, services Services) *Registry {
	reg := &Registry{Ledger: orders.NewLedger(data), directory: newDirectory(data.Nodes), revoked: newRevocations(data), services: services}
	data.Nodes = nil
	return reg
}

// ForDryRun returns a registry with the same nodes on other data. No command about nodes may be applied to it.
func (reg *Registry) ForDryRun(data *api.Snapshot) *Registry {
	return &Registry{Ledger: orders.NewLedger(data), directory: reg.directory, revoked: reg.revoked, original: cmp.Or(reg.services, reg.original)}
}

// IsDryRun reports whether ForDryRun made the registry, so that other services may be missing from its state.
func (reg *Registry) IsDryRun() bool { return reg.services == nil }

// An Editor has the methods that change a Registry. Only package state may call them, while it applies a command or follows the log.
type Editor struct{ *Registry }

// ReadersBounds is that of Services.
func (reg *Registry) ReadersBounds(service string) []fleet.LabelBound {
	return cmp.Or(reg.services, reg.original).ReadersBounds(service)
}

// LastShipments is that of Services.
func (reg *Registry) LastShipments(family string) []*api.Shipment {
	return cmp.Or(reg.services, reg.original).LastShipments(family)
}

// CheckDataToReturnTo is that of Services.
func (reg *Registry) CheckDataToReturnTo(service string, earlier, present *api.Run) error {
	return cmp.Or(reg.services, reg.original).CheckDataToReturnTo(service, earlier, present)
}
