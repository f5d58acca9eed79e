package hostdriver

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// While a build is arriving, a host reports this many times as often.
	progressReports = 2
	// maxFlows, for each service, is within what a relay accepts.
	maxFlows = 8
)

// reports records what the relay was last told.
type reports struct {
	number             uint64
	last               []*api.ServiceReport
	supervisorVersions []string
	leftToUpgrade      []string
	events             []event       // those that it has yet to be told
	sentAt             time.Duration // zero if a whole report is due, as on a new connection
}

// report tells the relay at once of anything that a decision may wait for, and otherwise keeps the last report fresh.
// It returns when the next is due.
func (a *Agent) report(now time.Duration) (wake time.Duration) {
	if a.link.current == nil {
		return 0
	}
	services, gap := a.serviceReports(), a.link.ReportGap()
	fetching := slices.ContainsFunc(a.services, func(s *service) bool { return s.fetching })
	if fetching {
		gap /= progressReports
	}

	r := &a.reports
	if versions := a.supervisorVersions(); !slices.Equal(versions, r.supervisorVersions) {
		r.supervisorVersions, r.sentAt = versions, 0
	}
	if a.LeftToUpgrade != nil {
		if left := a.LeftToUpgrade(); !slices.Equal(left, r.leftToUpgrade) {
			r.leftToUpgrade, r.sentAt = left, 0
		}
	}
	switch {
	case r.sentAt != 0 && now < r.sentAt+gap && slices.EqualFunc(services, r.last, sameNews):
	case r.sentAt != 0 && !slices.ContainsFunc(a.services, (*service).isSampled) && slices.Equal(services, r.last):
		r.sentAt = now
		a.send(&api.HostToRelay{Repeat: true, Traffic: a.traffic(), Events: a.takeEvents(now)})
	default:
		r.number++
		r.last, r.sentAt = services, now
		report := &api.Report{Number: r.number, Facts: a.hostFacts(), Run: a.Run, Machine: a.Machine}
		for _, service := range services {
			report.Services = append(report.Services, a.withFlows(service))
		}
		a.send(&api.HostToRelay{Report: report, Traffic: a.traffic(), Events: a.takeEvents(now), FindsFolders: true})
	}
	return r.sentAt + gap
}

func (a *Agent) supervisorVersions() (versions []string) {
	for _, s := range a.services {
		if a.Version != "" && s.supervisorVersion != "" && !slices.Contains(versions, s.supervisorVersion) {
			versions = append(versions, s.supervisorVersion)
		}
	}
	return versions
}

func (a *Agent) hostFacts() []*api.Fact {
	if a.Version == "" {
		return nil
	}
	facts := []*api.Fact{{Kind: api.Fact_KIND_PROCESSOR, Subject: a.Processor}, {Kind: api.Fact_KIND_AGENT_VERSION, Subject: a.Version}}
	for _, version := range a.reports.supervisorVersions {
		facts = append(facts, &api.Fact{Kind: api.Fact_KIND_SUPERVISOR_VERSION, Subject: version})
	}
	for _, what := range a.reports.leftToUpgrade {
		facts = append(facts, &api.Fact{Kind: api.Fact_KIND_LEFT_TO_UPGRADE, Subject: what})
	}
	return facts
}

func (a *Agent) traffic() (all []*api.HostTraffic) {
	for _, s := range a.services {
		if traffic := s.machine.Traffic(); traffic != nil {
			all = append(all, traffic)
		}
	}
	return all
}

func (a *Agent) serviceReports() (all []*api.ServiceReport) {
	for _, s := range a.services {
		if s.report != nil {
			all = append(all, s.report)
		}
	}
	return all
}

// withFlows adds the progress of a service's downloads. It makes a shallow copy, since the report may have been sent before.
func (a *Agent) withFlows(report *api.ServiceReport) *api.ServiceReport {
	var flows []*api.Flow
	wants := a.service(report.Service).wants
	for _, want := range wants[:min(len(wants), maxFlows)] {
		if flow := a.Builds.Flow(want.Build); flow != nil {
			flows = append(flows, flow)
		}
	}
	facts := a.withBottleneck(a.service(report.Service), report.Facts, flows)
	return &api.ServiceReport{Service: report.Service, Epoch: report.Epoch, Facts: facts, Trouble: report.Trouble, Flows: flows}
}

// sameNews ignores the epoch. No decision waits for it, and otherwise every host would answer every goal at once.
func sameNews(a, b *api.ServiceReport) bool {
	return a == b || a.Service == b.Service && a.Trouble == b.Trouble &&
		slices.EqualFunc(a.Facts, b.Facts, func(a, b *api.Fact) bool { return a.Kind == b.Kind && a.Subject == b.Subject })
}
