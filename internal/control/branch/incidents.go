package branch

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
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
func (br *Branch) Incident(kind api.Incident_Kind) *api.Incident {
	return lists.At(br.Incidents, slices.IndexFunc(br.Incidents, func(i *api.Incident) bool { return i.Kind == kind && i.Ended == nil }))
}

// pastIncidentExplains reports whether an incident that is over may have caused a failure between two fleet times. While an incident lasts,
// its failures stand, so that nothing is tried again in vain. They accuse nobody meanwhile.
func (br *Branch) pastIncidentExplains(kind api.Incident_Kind, from, to int64) bool {
	return slices.ContainsFunc(br.Incidents, func(i *api.Incident) bool {
		return i.Kind == kind && i.Ended != nil && covers(i, from, to)
	})
}

// covers reports whether an incident may have been causing failures at some moment between two fleet times.
func covers(i *api.Incident, from, to int64) bool {
	return (i.Ended == nil || from <= i.Ended.FleetMs) && to >= i.Began.FleetMs-incidentLead.Milliseconds()
}

// incidentShowedIn reports whether the programs' incident has shown in any of these regions.
func (br *Branch) incidentShowedIn(regions []string) bool {
	return slices.ContainsFunc(br.Incident(api.Incident_KIND_PROGRAMS).GetRegions(), func(r string) bool { return slices.Contains(regions, r) })
}

// beginIncident records an incident, unless one of its kind is going on.
func (br Editor) beginIncident(kind api.Incident_Kind, reason string, regions, failedOn []string) {
	if br.Incident(kind) != nil {
		return
	}
	br.addIncident(&api.Incident{Kind: kind, Reason: reason, Regions: regions, FailedOn: failedOn[:min(len(failedOn), maxIncidentHosts)]})
}

func (br Editor) addIncident(incident *api.Incident) {
	incident.Reason, incident.Began = fleet.Clip(incident.Reason, maxFailureBytes), br.registry.Now()
	br.Incidents = lists.Newest(append(br.Incidents, incident), keptIncidents)
	br.announceIncident(incident, "began")
}

// endIncident takes a pass that began at the given fleet time, and ends the incident if that is later than its beginning.
func (br Editor) endIncident(kind api.Incident_Kind, passBegan int64) {
	if incident := br.Incident(kind); incident != nil && passBegan >= incident.Began.FleetMs {
		incident.Ended = br.registry.Now()
		br.announceIncident(incident, "ended")
	}
}

func (br Editor) announceIncident(incident *api.Incident, event string) {
	kind := strings.ToLower(strings.TrimPrefix(incident.Kind.String(), "KIND_"))
	id := fmt.Sprintf("%s-%s-%d-%s", br.Name(), kind, incident.Began.FleetMs, event)
	br.Announce(id, &api.Notice{Type: "incident." + event, Incident: incident})
}

// NoteSuccessInIncident takes the hosts that have proved healthy in a last wave that opened at a fleet time, and the hosts of the other
// stages. It ends the programs' incident, unless that has shown only in regions where those others are.
func (br Editor) NoteSuccessInIncident(proven, otherStages *roaring.Bitmap, openedMs int64) {
	if br.incidentShowedIn(br.registry.RegionsOf(proven)) || !br.incidentShowedIn(br.registry.RegionsOf(otherStages)) {
		br.endIncident(api.Incident_KIND_PROGRAMS, openedMs)
	}
}

// BeginIncidentOn records that programs fail on some hosts for a reason that is not their release.
func (br Editor) BeginIncidentOn(hosts *roaring.Bitmap, reason string) {
	br.beginIncident(api.Incident_KIND_PROGRAMS, reason, br.registry.RegionsOf(hosts), br.registry.HostNames(hosts))
}
