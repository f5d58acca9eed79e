package restore

import (
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// pinsIn returns the pins that hold hosts in a goal. The last assignment of each lists all of its hosts.
func pinsIn(goal *api.Goal) (pins []*api.Pin) {
	for _, a := range goal.Assignments {
		if id, is := strings.CutPrefix(a.Group, fleet.PinGroupPrefix); is {
			pins = slices.DeleteFunc(pins, func(pin *api.Pin) bool { return pin.Id == id })
			pins = append(pins, &api.Pin{Id: id, Hosts: a.Hosts, Release: a.Release})
		}
	}
	return pins
}

// adoptPins keeps hosts pinned as the last goal has them, also if a keep has the others go to the releases on record.
func (k Keeper) adoptPins(last *api.Goal) {
	k.AdoptPins(pinsIn(last))
	for _, r := range k.PinnedReleases() {
		k.adoptBuild(r)
	}
}
