package schema

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/records"
)

// Guards put the three promises that can least be broken in terms that the table enforces, whatever a leader's rules are:
//
//   - ending/SERVICE/ROLLOUT has a digest of a rollout's ending, and is final once that is settled;
//   - bar/SERVICE/DIGEST exists for each barred build, and the goal's record excludes those of the builds that it assigns;
//   - the rank of the goal's record is its epoch.

// digestBytes is the length of a guard's digest, and of each entry in ServiceRecord.old_bars.
const digestBytes = 16

// guards is what an Encoder knows of one service's.
type guards struct {
	// keys has the keys of those in the table, by kind.
	keys map[string]map[string]bool
	// checked says that the table is known to have them all. One that was made from an earlier version's log has none.
	checked bool
	// tolerated has the bars of the builds that the goal assigned from the start. Only an earlier version can have left any, and
	// to refuse them would refuse every batch.
	tolerated map[string]bool
}

func newGuards(svc *api.ServiceRecord) guards {
	g := guards{keys: map[string]map[string]bool{endingKind: {}, barKind: {}}, tolerated: map[string]bool{}}
	assigned := assignedDigests(svc.GetGoal())
	for _, digest := range barredDigests(svc) {
		if slices.Contains(assigned, digest) {
			g.tolerated[digest] = true
		}
	}
	return g
}

func (g *guards) note(k key) {
	if keys := g.keys[k.kind]; keys != nil {
		keys[k.String()] = true
	}
}

func isSettled(svc *api.ServiceRecord, r *api.Rollout) bool {
	return r.Ending != nil && !slices.Contains(svc.ProvisionalEndings, r.Id)
}

func digestOf(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:digestBytes]
}

func assignedDigests(goal *api.Goal) (digests []string) {
	releases := []*api.Release{goal.GetStable(), goal.GetFallback()}
	for _, a := range goal.GetAssignments() {
		releases = append(releases, a.Release, a.Fallback, a.Good.GetStable(), a.Good.GetFallback())
	}
	for _, r := range releases {
		if r != nil {
			digests = append(digests, hex.EncodeToString(digestOf([]byte(r.Build))))
		}
	}
	slices.Sort(digests)
	return slices.Compact(digests)
}

func barredDigests(svc *api.ServiceRecord) (digests []string) {
	for digest := range slices.Chunk(svc.GetOldBars(), digestBytes) {
		digests = append(digests, hex.EncodeToString(digest))
	}
	for _, bar := range svc.GetBars() {
		digests = append(digests, hex.EncodeToString(digestOf([]byte(bar.Build))))
	}
	return digests
}

func (g *guards) guardGoal(record *records.Record, service string, goal *api.Goal) {
	assigned := assignedDigests(goal)
	maps.DeleteFunc(g.tolerated, func(digest string, _ bool) bool { return !slices.Contains(assigned, digest) })
	record.Rank = goal.Epoch
	for _, digest := range assigned {
		if !g.tolerated[digest] {
			record.Excludes = append(record.Excludes, key{barKind, service, digest}.String())
		}
	}
}

// updateGuards follows the changes to some of a service's fields. rolloutsBefore is how its rollouts were encoded before those.
func (e *Encoder) updateGuards(name string, svc *api.ServiceRecord, changed map[protoreflect.Name]bool, rolloutsBefore *encodedField) {
	g := &e.services[name].guards
	if !g.checked || changed["rollouts"] || changed["tryouts"] || changed["provisional_endings"] {
		e.replaceGuards(g, endingKind, e.endingGuards(name, svc, rolloutsBefore))
	}
	if !g.checked || changed["bars"] || changed["old_bars"] {
		bars := map[string]*records.Record{}
		for _, digest := range barredDigests(svc) {
			bars[key{barKind, name, digest}.String()] = &records.Record{}
		}
		e.replaceGuards(g, barKind, bars)
	}
	g.checked = true
}

// endingGuards has a record for a running rollout too, so that an ending cannot be taken away either.
func (e *Encoder) endingGuards(name string, svc *api.ServiceRecord, before *encodedField) map[string]*records.Record {
	wanted, find := make(map[string]*records.Record, len(svc.Rollouts)), before.finder()
	var storedEndings map[string]*api.Ending // decoded only if one seems to have changed
	for _, r := range rolloutsOfAllTracks(svc) {
		k := key{endingKind, name, r.Id}.String()
		stored := e.table.Get(k)
		if place, found := find(r); found && before.fixed[place] && stored != nil {
			wanted[k] = stored
			continue
		}
		guard := &records.Record{Items: [][]byte{digestOf(e.marshal(e.scratch[:0], r.Ending))}, Final: isSettled(svc, r)}
		seemsChanged := stored != nil && stored.Final && !slices.EqualFunc(stored.Items, guard.Items, bytes.Equal)
		if seemsChanged && storedEndings == nil {
			storedEndings = endingsIn(slices.Concat(e.table.Items(before.key), e.table.Items(e.services[name].fields[tryoutsField.Number()].key)))
		}
		if seemsChanged && proto.Equal(storedEndings[r.Id], r.Ending) {
			guard.Items = stored.Items // Another version has encoded it differently.
		}
		wanted[k] = guard
	}
	return wanted
}

func rolloutsOfAllTracks(svc *api.ServiceRecord) []*api.Rollout {
	rollouts := slices.Clip(svc.Rollouts)
	for _, t := range svc.Tryouts {
		rollouts = append(rollouts, t.Track.GetRollouts()...)
	}
	return rollouts
}

// endingsIn decodes the records of a service's rollouts and tryouts, and returns their endings by id.
func endingsIn(items [][]byte) map[string]*api.Ending {
	stored, endings := &api.ServiceRecord{}, map[string]*api.Ending{}
	_ = merge(stored, items) // The state was decoded from them.
	for _, r := range rolloutsOfAllTracks(stored) {
		endings[r.Id] = r.Ending
	}
	return endings
}

func (e *Encoder) replaceGuards(g *guards, kind string, wanted map[string]*records.Record) {
	var differing []string
	for k := range g.keys[kind] {
		if wanted[k] == nil {
			differing = append(differing, k)
			delete(g.keys[kind], k)
		}
	}
	for k, record := range wanted {
		if g.keys[kind][k] = true; record != e.table.Get(k) {
			differing = append(differing, k)
		}
	}
	slices.Sort(differing)
	for _, k := range differing {
		e.put(k, wanted[k])
	}
}
