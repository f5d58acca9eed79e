package supervisor

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/volume"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A later release of a service with a former home may save there only as it stops, so it must be able to write. But so may its
// predecessor, and a program that has started without those files must not replace them with its own. So one program at a time has that
// home writable, and its successor gets it only if it is still without files. Otherwise the agent starts the successor again, with those.

// heirLooksEvery is how soon a program gets the home once its predecessors have ended.
const heirLooksEvery = 20 * time.Millisecond

func (p *program) inheritsHome() bool {
	return p.order.GetInheritsFormerHome() && os.Geteuid() == 0 && hasViews()
}

// prepareInheritedHome returns the former home of a service's own user, or "" if the disk does not allow that.
func (p *program) prepareInheritedHome(env map[string]string) string {
	t := &p.template
	if p.giveFormerHome(env) != nil {
		return ""
	}
	if cache := filepath.Join(env["HOME"], cacheName); os.Mkdir(cache, 0o700) == nil {
		_ = giveFolder(cache, t.uid(), t.gid())
	}
	t.InheritedHome = env["HOME"]
	return t.InheritedHome
}

// passOnHome lets a program write to the home that it inherits, once every earlier one has ended.
func (s *supervisor) passOnHome(p *program) {
	if p.template.InheritedHome == "" || len(p.template.ReadOnly) == 0 {
		return
	}
	for s.hasPredecessor(p) {
		if !wait.Sleep(p.grace, heirLooksEvery) {
			return
		}
	}
	home := volume.FormerHome{Path: p.template.InheritedHome}
	if !hasOwnUser(p.order) {
		home = volume.AccountHome(p.run.GetUser())
	}
	view := p.openView(p.grace)
	if view == nil {
		return
	}
	defer view.Close()
	if home.HasFiles() {
		return
	}
	if err := view.MakeWritable(p.template.InheritedHome); err != nil {
		s.logf(p, "cannot write to its home: %v", err)
		return
	}
	s.noteInheritedHome(p)
}

func (s *supervisor) noteInheritedHome(p *program) {
	s.update(func() {
		p.status.Home, p.status.InheritedHome = api.Run_HOME_UNSPECIFIED, true
		s.save()
	})
}

func (s *supervisor) hasPredecessor(p *program) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.programs, func(q *program) bool { return q.status.Id < p.status.Id && q.status.Phase != api.Program_PHASE_ENDED })
}
