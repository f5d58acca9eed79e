package members

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A Processor is some hosts that have the same processor. The name is empty for those that have not said which.
type Processor struct {
	Name  string
	Hosts *roaring.Bitmap
}

func (d *directory) noteProcessor(host *api.Node, in bool) {
	i, ok := slices.BinarySearchFunc(d.processors, host.Processor, func(p Processor, name string) int { return cmp.Compare(p.Name, name) })
	if !ok {
		d.processors = slices.Insert(d.processors, i, Processor{host.Processor, roaring.New()})
	}
	Mark(d.processors[i].Hosts, host.Number, in)
}

// ByProcessor divides those of some hosts that are not retired, in order of the processors' names.
func (d *directory) ByProcessor(hosts *roaring.Bitmap) (shares []Processor) {
	for _, p := range d.processors {
		if p.Hosts.Intersects(hosts) {
			shares = append(shares, Processor{p.Name, roaring.And(p.Hosts, hosts)})
		}
	}
	return shares
}

// CheckMove checks what a node says of itself after its enrolment. It refuses a new processor by which a host would get a secret.
func (m *Registry) CheckMove(n *api.Node) error {
	if err := fleet.CheckNode(n); err != nil {
		return rejection.Invalid.Errorf("%v", err)
	}
	if old := m.byName[n.Name]; n.Role == api.Role_ROLE_HOST && n.Processor != old.GetProcessor() && m.services.MoreSecretsOn(n, old) {
		return rejection.Denied.Errorf("%[1]s would get a secret by its new processor: an admin can allow that with "+
			"`fleetwave hosts label %[1]s processor=%[2]s`", n.Name, n.Processor)
	}
	return nil
}

// HasOtherProcessorThan reports whether any host is known to have another processor than this.
func (d *directory) HasOtherProcessorThan(name string) bool {
	return slices.ContainsFunc(d.processors, func(p Processor) bool { return p.Name != name && p.Name != "" && !p.Hosts.IsEmpty() })
}

func (d *directory) hasProcessor(name string) bool {
	return slices.ContainsFunc(d.processors, func(p Processor) bool { return p.Name == name && !p.Hosts.IsEmpty() })
}
