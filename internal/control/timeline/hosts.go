package timeline

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Hosts that do the same one after another are one event, unless this much lies between two of them or between the first and the last.
const (
	maxGapMs  = 5_000
	maxSpanMs = 60_000
)

// A Line is an event of the timeline. Its hosts have yet to be named.
type Line struct {
	*api.Event
	hosts *roaring.Bitmap // nil for a decision
	// said is what the first hosts told their relay, and othersDiffer says that some have given another detail.
	said         *api.HostEvent
	othersDiffer bool
}

// likeness is what the hosts of one line have in common, besides their service.
type likeness struct {
	kind                 api.HostEvent_Kind
	rollout, build, from string
}

// Merge puts the relays' sets among the decisions, which are in order. It joins the sets that are alike and close together, but never across
// a decision about their service, and never so that a host's second crash or start would be hidden in its first.
func Merge(decisions []*api.Event, sets []*api.HostEventSet) (lines []*Line) {
	slices.SortStableFunc(sets, func(a, b *api.HostEventSet) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	growing := map[string]map[likeness]*Line{} // by service
	for _, set := range sets {
		for ; len(decisions) > 0 && decisions[0].UnixMs <= set.UnixMs; decisions = decisions[1:] {
			lines = append(lines, &Line{Event: decisions[0]})
			delete(growing, decisions[0].Service)
		}
		hosts, err := fleet.DecodeHosts(set.Hosts)
		if err != nil || hosts.IsEmpty() || kindNames[set.Event.GetKind()] == "" {
			continue
		}
		said := set.Event
		like := likeness{kind: said.Kind, rollout: said.Rollout, build: said.Build}
		if said.Kind == api.HostEvent_KIND_SWITCH {
			like.from = said.Detail
		}
		if l := growing[said.Service][like]; l != nil && set.UnixMs <= min(l.LastUnixMs+maxGapMs, l.UnixMs+maxSpanMs) && !l.hosts.Intersects(hosts) {
			l.hosts.Or(hosts)
			l.LastUnixMs, l.othersDiffer = max(l.LastUnixMs, set.LastUnixMs), l.othersDiffer || said.Detail != l.said.Detail
			continue
		}
		l := &Line{hosts: hosts.Clone(), said: said, Event: &api.Event{
			UnixMs: set.UnixMs, LastUnixMs: set.LastUnixMs, Service: said.Service, Kind: kindNames[said.Kind], Rollout: said.Rollout, Build: said.Build,
		}}
		if growing[said.Service] == nil {
			growing[said.Service] = map[likeness]*Line{}
		}
		lines, growing[said.Service][like] = append(lines, l), l
	}
	for _, decision := range decisions {
		lines = append(lines, &Line{Event: decision})
	}
	return lines
}

var kindNames = map[api.HostEvent_Kind]string{
	api.HostEvent_KIND_SWITCH: "switch", api.HostEvent_KIND_CRASH: "crash", api.HostEvent_KIND_STOP: "stop",
}

// Complete returns a line's event, with its words and the names of its hosts.
func (l *Line) Complete(s *state.State, allNames bool) *api.Event {
	if l.hosts == nil {
		return l.Event
	}
	l.HostCount, l.Text = uint32(fleet.Count(l.hosts)), l.describe()
	for number := range roaring.Values(l.hosts) {
		if len(l.Hosts) == fewNames && !allNames {
			break
		} else if host := s.Host(number); host != nil { // A restore may have forgotten it.
			l.Hosts = append(l.Hosts, host.Name)
		}
	}
	slices.Sort(l.Hosts)
	return l.Event
}

func (l *Line) describe() string {
	build, detail := "build "+fleet.Short(l.Build), l.said.Detail
	switch {
	case l.said.Kind == api.HostEvent_KIND_STOP:
		return "stopped " + build
	case l.said.Kind == api.HostEvent_KIND_CRASH && l.othersDiffer:
		return build + " failed" + fleet.Suffix("; the first ", detail)
	case l.said.Kind == api.HostEvent_KIND_CRASH:
		return build + " " + cmp.Or(detail, "failed")
	case detail == "":
		return "started " + build
	case detail == l.Build:
		return "switched to a new program of " + build
	}
	return "switched from build " + fleet.Short(detail) + " to " + build
}
