package supervisor

import (
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/starter"
	"github.com/fleetwave/fleetwave/internal/support/frozenfs"
)

// A build that is frozen in memory is in no folder of the host. The starter attaches it in the program's own mount namespace, which then keeps
// it alive. So the program needs neither the agent nor the supervisor, and a later one of either finds the build by way of the program.

// NeedsAFolder reports whether a supervisor is too old to run a frozen build.
func NeedsAFolder(state *api.SupervisorState) bool {
	return state.GetVersion() != 0 && !state.RunsFrozen
}

// FrozenBuilds returns, by build, those from which the programs of the services' folders within parent are serving.
func FrozenBuilds(parent string) map[string]frozenfs.Handle {
	builds := map[string]frozenfs.Handle{}
	for _, dir := range FoldersIn(parent) {
		order := new(api.StartProgram)
		if p := readRecord(runDirOf(dir)).Serving; p != nil && proto.Unmarshal(p.Order, order) == nil && order.Frozen != "" {
			builds[order.Release.GetBuild()] = frozenfs.Handle(order.Frozen).Via(p.Container.PID, starter.FrozenDir)
		}
	}
	return builds
}

// locateBuild tells the program's template where its files are.
func (p *program) locateBuild() {
	p.template.Dir, p.template.Frozen = p.order.GetDir(), frozenfs.Handle(p.order.GetFrozen())
	if p.template.Frozen != "" {
		p.template.Dir = filepath.Join(starter.FrozenMounts, p.order.GetRelease().GetBuild(), "tree")
	}
}

// needsFrozenBuild reports whether the program's supervisor must attach its build again and again, for its health command.
func (p *program) needsFrozenBuild() bool {
	return p.template.Frozen != "" && !p.inContainer() && len(p.run.GetHealth().GetCommand()) > 0
}

// openBuild returns a folder in which this process can read the program's files, until done is called.
func (s spec) openBuild() (dir string, done func(), err error) {
	if s.Frozen == "" {
		return s.Dir, func() {}, nil
	}
	mount, err := s.Frozen.Open()
	if err != nil {
		return "", nil, err
	}
	return frozenfs.PathOf(mount), func() { mount.Close() }, nil
}

// PrepareForFrozenBuilds fails unless programs can be run from frozen builds on this host. It reports whether those get huge pages.
func PrepareForFrozenBuilds() (huge bool, err error) {
	if huge, err = frozenfs.Try(); err != nil {
		return false, err
	}
	return huge, os.MkdirAll(starter.FrozenMounts, 0o755)
}
