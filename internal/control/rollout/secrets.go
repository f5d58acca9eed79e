package rollout

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// secretEvidence is what the hosts have shown of a rollout's new secrets. Whether those outlast its rollback depends on that.
type secretEvidence struct {
	rollout string
	// Each new secret's id is in one of these two. It is working once a host that has it has been healthy.
	untried, working []string
	// seen are the healthy hosts that have been looked at.
	seen                       *roaring.Bitmap
	someHealthy, mostlyHealthy bool
}

func (e *secretEvidence) observe(p *progress) {
	if e.rollout != p.Id {
		*e = secretEvidence{rollout: p.Id, seen: roaring.New()}
		former := fleet.SecretRefs(p.Previous.GetRun())
		for _, ref := range fleet.SecretRefs(p.Release.Run) {
			if !slices.ContainsFunc(former, func(old *api.SecretRef) bool { return old.Id == ref.Id }) {
				e.untried = append(e.untried, ref.Id)
			}
		}
	}
	if len(p.Waves) == 0 {
		return
	}
	if len(e.untried) > 0 {
		for hosts := roaring.AndNot(p.healthy, e.seen).Iterator(); hosts.HasNext() && len(e.untried) > 0; {
			e.noteWorking(fleet.SecretsOn(p.Release.Run, p.state.Host(hosts.Next())))
		}
		e.seen.Or(p.healthy)
	}
	e.someHealthy = e.someHealthy || !p.healthy.IsEmpty()
	allTold := state.InLastWave(p.Rollout) && !p.waiting.Intersects(p.present)
	most := !p.healthy.IsEmpty() && 2*count(p.healthy) >= count(p.present)
	e.mostlyHealthy = e.mostlyHealthy || allTold && most && len(e.untried) == 0
}

func (e *secretEvidence) noteWorking(refs []*api.SecretRef) {
	for _, ref := range refs {
		if slices.Contains(e.untried, ref.Id) {
			e.working = append(e.working, ref.Id)
			e.untried = slices.DeleteFunc(e.untried, func(id string) bool { return id == ref.Id })
		}
	}
}

func (e *secretEvidence) addTo(cmd *api.Command, svc *state.Service) {
	cmd.WorkingSecrets, cmd.SomeHealthy, cmd.MostlyHealthy = nil, false, false
	if e.rollout == svc.Running().GetId() {
		cmd.WorkingSecrets, cmd.SomeHealthy, cmd.MostlyHealthy = e.working, e.someHealthy, e.mostlyHealthy
	}
}
