package fleet

import "github.com/fleetwave/fleetwave/api"

// Agents and relays ignore the fields that they do not know. This file lists the features that they would get wrong in that way.
// The leader refuses an order that brings one to such a node, and relays keep its releases from an agent that turns up later.

// A Feature is something that agents and relays must know.
type Feature struct {
	// Name is as an operator would call it.
	Name string
	// Series is the first series of releases that knows it.
	Series string
	// Vital says that a program must not be started without it.
	Vital bool
}

// These features come with an order or with the agent, and not with a file.
var (
	OwnTemporaryFolders = Feature{Name: "a service's own /tmp", Series: "0.5"}
	StatedHomes         = Feature{Name: "run.home", Series: "0.5"}
	Drains              = Feature{Name: "a drain", Series: "0.5"}
	Restarts            = Feature{Name: "a restart", Series: "0.5"}
)

// NewestFeatureSeries is the latest Series of any feature.
const NewestFeatureSeries = "0.5"

// KnownTo reports whether a node of some version knows the feature. One that states no version is not of any release.
func (f Feature) KnownTo(version string) bool { return version == "" || IsOfSeries(version, f.Series) }

// FeaturesOfRun returns those that a release's settings use.
func FeaturesOfRun(run *api.Run) (used []Feature) {
	if IsDataService(run) {
		used = append(used, Feature{"a data service", "0.5", true})
	}
	if len(run.GetReads()) > 0 {
		used = append(used, Feature{"run.reads", "0.5", true})
	}
	if run.GetOnce() {
		used = append(used, Feature{"run.once", "0.5", true})
	}
	if run.GetAdvertise() != nil {
		used = append(used, Feature{"run.advertise", "0.5", false})
	}
	return used
}

// FeaturesOfFile returns those that a service file uses.
func FeaturesOfFile(spec *api.Service) []Feature {
	used := FeaturesOfRun(spec.GetRun())
	if NamesLabels(spec.GetPolicy()) {
		used = append(used, Feature{"min_healthy or max_unavailable.per", "0.5", false})
	}
	return used
}
