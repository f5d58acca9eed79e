package aggregate

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// An agent from before 0.4.0 takes part in one service only, the one that upgrades it. For the others it gets no permit, so it keeps
// what it runs, and what it says counts for nothing. Such an agent returns if its package is still installed and its data folder is emptied,
// and it would then give programs empty folders. It is known by never saying finds_folders.

// isServed reports whether the host's agent may take part in a service.
func (h *Host) isServed(service string) bool { return h.findsFolders || service == fleet.AgentService }

// strikeUnserved leaves of a report on a service that the host may not take part in only what serves there, and gives the reason.
func (h *Host) strikeUnserved(report *api.Report) {
	for _, s := range report.Services {
		if !h.isServed(s.Service) {
			s.Facts = slices.DeleteFunc(s.Facts, func(f *api.Fact) bool { return f.Kind != api.Fact_KIND_SERVES })
			s.Flows, s.Trouble = nil, "its agent must be upgraded: "+fleet.TooOld
		}
	}
}

// A later agent may still lack a feature that a release uses: see fleet/features.go. It proves no health on such a release, and gets no
// permit for one that must not start without the feature. What it says about its programs stands, so that they stay in the balancers.

// noteVersion also has a report say why the host cannot have some releases.
func (r *Relay) noteVersion(h *Host, report *api.Report) {
	h.oldVersion = ""
	for _, f := range report.Facts {
		if f.Kind == api.Fact_KIND_AGENT_VERSION && f.Subject != "" && !fleet.IsOfSeries(f.Subject, fleet.NewestFeatureSeries) {
			h.oldVersion = f.Subject
		}
	}
	for _, s := range report.Services {
		if unknown := r.unknownTo(h, s.Service, ""); len(unknown) > 0 {
			s.Trouble = "its agent is too old for " + unknown[0].Name + ": run `fleetwave upgrade`"
		}
	}
}

// unknownTo returns the features that a host's agent lacks, among those of one release of a service, or of all if none is named.
func (r *Relay) unknownTo(h *Host, service, release string) []fleet.Feature {
	if h.oldVersion == "" {
		return nil
	}
	return slices.DeleteFunc(r.featuresOf(service, release), func(f fleet.Feature) bool { return f.KnownTo(h.oldVersion) })
}

func (r *Relay) featuresOf(service, release string) (used []fleet.Feature) {
	if s := r.serviceNamed[service]; s != nil {
		for _, candidate := range fleet.Releases(s.goal) {
			if release == "" || candidate.Id == release {
				used = append(used, fleet.FeaturesOfRun(candidate.Run)...)
			}
		}
	}
	return used
}

// mustNotStart reports whether an ask is for a release that the host's agent would start without something vital.
func (r *Relay) mustNotStart(a ask) bool {
	return slices.ContainsFunc(a.wants, func(want *api.Activation) bool {
		return slices.ContainsFunc(r.unknownTo(a.host, want.Service, want.Release), func(f fleet.Feature) bool { return f.Vital })
	})
}
