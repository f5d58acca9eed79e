package store

import "github.com/fleetwave/fleetwave/api"

// reservedBuilds is how many more of its largest build a store wants room for. They may arrive before it has deleted any that are given up.
const reservedBuilds = 10

// isShortOfRoom reports whether a store's builds have outgrown its budget, which is its disk less that reserve.
func isShortOfRoom(freeBytes int64, catalogue *api.Catalogue) bool {
	var largest int64
	for _, entry := range catalogue.GetBuilds() {
		largest = max(largest, entry.GetStage().GetSizeBytes())
	}
	return freeBytes/reservedBuilds < largest
}
