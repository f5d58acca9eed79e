package state

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// An incident begins when something that had passed fails afresh, and ends with a fresh pass of the same kind. There is at most
// one of each kind at a time.

const (
	// incidentLead is how long before an incident is recognised it may have been causing failures.
	incidentLead = time.Minute
	// maxIncidentHosts limits the hosts that an incident names.
	maxIncidentHosts = 20
)

// Incident returns the incident of a kind that is going on, or nil.
func (svc *Service) Incident(kind api.Incident_Kind) *api.Incident {
	return at(svc.Incidents, slices.IndexFunc(svc.Incidents, func(i *api.Incident) bool { return i.Kind == kind && i.Ended == nil }))
}

// pastIncidentExplains reports whether an incident that is over may have caused a failure between two fleet times. While an incident lasts,
// its failures stand, so that nothing is tried again in vain. They accuse nobody meanwhile.
func (svc *Service) pastIncidentExplains(kind api.Incident_Kind, from, to int64) bool {
	return slices.ContainsFunc(svc.Incidents, func(i *api.Incident) bool {
		return i.Kind == kind && i.Ended != nil && covers(i, from, to)
	})
}

// covers reports whether an incident may have been causing failures at some moment between two fleet times.
func covers(i *api.Incident, from, to int64) bool {
	return (i.Ended == nil || from <= i.Ended.FleetMs) && to >= i.Began.FleetMs-incidentLead.Milliseconds()
}

// incidentShowedIn reports whether the programs' incident has shown in any of these regions.
func (svc *Service) incidentShowedIn(regions []string) bool {
	return slices.ContainsFunc(svc.Incident(api.Incident_KIND_PROGRAMS).GetRegions(), func(r string) bool { return slices.Contains(regions, r) })
}

// beginIncident records an incident, unless one of its kind is going on.
func (s *State) beginIncident(svc *Service, kind api.Incident_Kind, reason string, regions, failedOn []string) {
	if svc.Incident(kind) != nil {
		return
	}
	s.addIncident(svc, &api.Incident{Kind: kind, Reason: reason, Regions: regions, FailedOn: failedOn[:min(len(failedOn), maxIncidentHosts)]})
}

func (s *State) addIncident(svc *Service, incident *api.Incident) {
	incident.Reason, incident.Began = fleet.Clip(incident.Reason, maxFailureBytes), s.data.Now
	svc.Incidents = newest(append(svc.Incidents, incident), keptIncidents)
	s.announceIncident(svc, incident, "began")
}

// endIncident takes a pass that began at the given fleet time, and ends the incident if that is later than its beginning.
func (s *State) endIncident(svc *Service, kind api.Incident_Kind, passBegan int64) {
	if incident := svc.Incident(kind); incident != nil && passBegan >= incident.Began.FleetMs {
		incident.Ended = s.data.Now
		s.announceIncident(svc, incident, "ended")
	}
}

func (s *State) announceIncident(svc *Service, incident *api.Incident, event string) {
	kind := strings.ToLower(strings.TrimPrefix(incident.Kind.String(), "KIND_"))
	id := fmt.Sprintf("%s-%s-%d-%s", svc.Name(), kind, incident.Began.FleetMs, event)
	svc.announce(id, &api.Notice{Type: "incident." + event, Incident: incident})
}
