package statetest

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// Catalogue lists the builds that stores must keep.
func (l *Log) Catalogue() *api.Catalogue {
	return &api.Catalogue{History: l.History(), Builds: slices.Concat(state.CatalogueEntries(l.Services()...))}
}
