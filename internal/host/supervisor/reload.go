package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/health"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/tail"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// Data changes in place in three steps: the path is switched, the program is told, and it confirms. Until then it keeps the files that it had.

// reloads has a program's changes of data that are under way.
type reloads struct {
	// files is held while the program's dataFolder is being changed, and is taken before supervisor.mu.
	files sync.Mutex
	// cancel ends the wait for a confirmation, by the data's name. It is guarded by supervisor.mu.
	cancel map[string]context.CancelFunc
	// signalled has each syscall.Signal that the program has been sent for a reload.
	signalled sync.Map
}

var errOtherVersion = errors.New("it names another version")

func cloneVersions(versions []*api.DataVersion) (clones []*api.DataVersion) {
	for _, v := range versions {
		clones = append(clones, proto.CloneOf(v))
	}
	return clones
}

// version returns the data that the program has under a name, or nil. The caller holds mu.
func (p *program) version(name string) *api.DataVersion {
	if i := slices.IndexFunc(p.status.Data, func(v *api.DataVersion) bool { return v.Name == name }); i >= 0 {
		return p.status.Data[i]
	}
	return nil
}

// changeData begins a change in place. The caller holds mu.
func (s *supervisor) changeData(order *api.ChangeData) {
	p := s.find(order.GetProgram())
	if p == nil || p.status.Phase != api.Program_PHASE_READY && p.status.Phase != api.Program_PHASE_SERVING {
		return
	}
	v := p.version(order.To.GetName())
	if v == nil || v.Next != nil {
		return
	}
	if v.Release.GetBuild() == order.To.Release.GetBuild() && !v.Loading && v.Failure == "" {
		v.Service, v.Release, v.Activation, v.ConfirmedNs = order.To.Service, order.To.Release, order.To.Activation, int64(s.now())
		s.save()
		return
	}
	v.Next = order.To
	go s.switchData(p, v, time.Duration(order.ByNs))
}

// switchData switches the path to v.Next, unless the permit ends first.
func (s *supervisor) switchData(p *program, v *api.DataVersion, permitEnds time.Duration) {
	p.reloads.files.Lock()
	defer p.reloads.files.Unlock()
	defer s.dropUnusedData(p)
	s.mu.Lock()
	name, from, to := v.Name, v.Release.GetBuild(), v.Next
	s.mu.Unlock()

	build, folder := to.Release.GetBuild(), p.template.Data
	s.retimeData(p, to)
	err := p.showData(versionName(name, build), to.Dir)
	inTime := s.now() < permitEnds
	if err == nil && inTime {
		// The host may be frozen between the look at the clock and the switch.
		if err, inTime = folder.point(name, versionName(name, build)), s.now() < permitEnds; err == nil && !inTime {
			err = folder.point(name, versionName(name, from))
		}
	}
	s.update(func() {
		defer s.save()
		if v.Next = nil; err == nil && !inTime {
			return
		}
		interrupts := v.Loading
		former := slices.DeleteFunc(append(v.FormerBuilds, from), func(other string) bool { return other == build })
		proto.Reset(v)
		proto.Merge(v, to)
		if v.FormerBuilds = former; err != nil {
			p.stopWaitingFor(name)
			v.Failure, v.HostFault = "could not be given the files: "+asText(err.Error()), true
			return
		}
		s.beginReload(p, v, interrupts)
	})
}

// showData puts a build's files in the view of a running program.
func (p *program) showData(version, dir string) error {
	needsMount, err := p.template.Data.add(version, dir)
	if err != nil || !needsMount {
		return err
	}
	view := p.openView(p.wanted)
	if view == nil {
		return errors.New("its view of the host cannot be opened")
	}
	defer view.Close()
	return view.ShowReadOnly(dir, p.template.Data.path(version))
}

// dropUnusedData takes away the files that the program is known to have let go. The caller holds reloads.files.
func (s *supervisor) dropUnusedData(p *program) {
	var versions []string
	s.mu.Lock()
	for _, v := range p.status.Data {
		for _, build := range fleet.BuildsInUse(v) {
			versions = append(versions, versionName(v.Name, build))
		}
	}
	s.mu.Unlock()
	p.template.Data.keep(fleet.ReadNames(p.run), versions)
}

func (p *program) stopWaitingFor(name string) {
	if cancel := p.reloads.cancel[name]; cancel != nil {
		cancel()
	}
}

// beginReload tells the program of the version that its path leads to, and waits for it to confirm. The caller holds mu.
func (s *supervisor) beginReload(p *program, v *api.DataVersion, interrupts bool) {
	p.stopWaitingFor(v.Name)
	ctx, cancel := context.WithCancel(p.wanted)
	if p.reloads.cancel == nil {
		p.reloads.cancel = map[string]context.CancelFunc{}
	}
	p.reloads.cancel[v.Name], v.Loading = cancel, true
	read, service, build := p.run.Reads[v.Name], v.Service, v.Release.GetBuild()
	version := versionName(v.Name, build)
	go func() {
		defer cancel()
		defer context.AfterFunc(p.process.exited, cancel)()
		err := s.reload(ctx, p, read, version)
		if !s.endReload(ctx, p, v, err) {
			return
		} else if err != nil {
			s.logf(p, "has not loaded build %s of %s: it %v", fleet.Short(build), service, err)
			return
		}
		s.logf(p, "has loaded build %s of %s", fleet.Short(build), service)
		if interrupts && s.turnsToOtherVersion(ctx, p, read, version) {
			s.update(func() {
				if ctx.Err() == nil {
					s.beginReload(p, v, false)
				}
			})
		}
	}()
}

// endReload records how a reload went, and reports whether it was still wanted.
func (s *supervisor) endReload(ctx context.Context, p *program, v *api.DataVersion, err error) (wanted bool) {
	p.reloads.files.Lock()
	defer p.reloads.files.Unlock()
	s.update(func() {
		if wanted = ctx.Err() == nil && p.process.exited.Err() == nil; !wanted {
			return
		}
		if v.Loading = false; err != nil {
			v.Failure = asText(p.template.secrets.Hide(err.Error()))
		} else {
			v.ConfirmedNs, v.FormerBuilds = int64(s.now()), nil
		}
		s.save()
	})
	s.dropUnusedData(p)
	return wanted
}

// reload returns nil once the program has the version. Its error completes "it".
func (s *supervisor) reload(ctx context.Context, p *program, read *api.Read, version string) error {
	limit := fleet.Millis(read.GetTimeoutMs())
	ctx, cancel := withRunningTimeout(ctx, limit)
	defer cancel()
	interval := fleet.Millis(p.run.GetHealth().GetIntervalMs())
	told, why := false, errors.New("its confirmation did not finish")
	for began := time.Now(); ctx.Err() == nil; wait.Sleep(ctx, min(max(time.Since(began)/pollFraction, firstPoll), interval)) {
		var err error
		if !told {
			var refused bool
			if refused, err = p.tell(ctx, read); refused {
				return err
			}
			told = err == nil
		}
		if told {
			if err = s.confirm(ctx, p, read, version); err == nil {
				return nil
			}
		}
		if ctx.Err() == nil {
			why = err
		}
	}
	return fmt.Errorf("did not confirm the data within %v: %w", limit, why)
}

// tell gives the program its signal or its request. One that could not be made may be repeated, unless the program has refused it.
func (p *program) tell(ctx context.Context, read *api.Read) (refused bool, err error) {
	switch read.GetReload() {
	case api.Read_RELOAD_SIGNAL:
		if p.process.exited.Err() == nil {
			p.reloads.signalled.Store(stopSignal(read.Signal), nil)
			signalMain(p.process.pid, p.run, stopSignal(read.Signal), contain.PastShells)
		}
	case api.Read_RELOAD_REQUEST:
		status, body, err := p.ask(ctx, http.MethodPost, read.RequestPath)
		if err == nil && status/100 != 2 {
			return true, fmt.Errorf("refused the data: POST %s answered %d %q", read.RequestPath, status, p.quote(body))
		}
		return false, err
	}
	return false, nil
}

func (p *program) ask(ctx context.Context, method, path string) (status int, body string, err error) {
	if p.backend == nil {
		return 0, "", errors.New("it has no port")
	}
	return health.Ask(ctx, p.backend.Dial, p.backend.Address, method, path, p.run.GetHealth().GetHeaders())
}

func (p *program) quote(output string) string {
	return tail.Shorten(p.template.secrets.Hide(strings.TrimSpace(output)), quotedBytes)
}

// confirm asks the program once which version it has.
func (s *supervisor) confirm(ctx context.Context, p *program, read *api.Read, version string) error {
	ctx, cancel := withRunningTimeout(ctx, fleet.Millis(p.run.GetHealth().GetTimeoutMs()))
	defer cancel()
	var answer string
	switch {
	case read.GetConfirmPath() != "":
		status, body, err := p.ask(ctx, http.MethodGet, read.ConfirmPath)
		if answer = body; err != nil {
			return err
		} else if status/100 != 2 {
			return fmt.Errorf("GET %s answered %d", read.ConfirmPath, status)
		}
	case len(read.GetConfirmCommand()) > 0:
		command, err := s.startBeside(p, p.template.command(read.ConfirmCommand))
		if err != nil {
			return fmt.Errorf("the command that confirms its data %w", err)
		}
		defer command.killWithin(ctx)
		if !wait.For(ctx, command.exited.Done()) {
			return cmp.Or(context.Cause(ctx), ctx.Err())
		} else if command.err != nil {
			return fmt.Errorf("the command that confirms its data %w", command.exitError())
		}
		command.pipe.awaitLastWords()
		answer = command.output.String()
	default:
		return nil
	}
	if !strings.Contains(answer, version) {
		return fmt.Errorf("%w than %s, in %q", errOtherVersion, version, p.quote(answer))
	}
	return nil
}

// turnsToOtherVersion watches a program that has confirmed one version while it may still have been loading another.
func (s *supervisor) turnsToOtherVersion(ctx context.Context, p *program, read *api.Read, version string) bool {
	ctx, cancel := withRunningTimeout(ctx, fleet.Millis(read.GetTimeoutMs()))
	defer cancel()
	for wait.Sleep(ctx, fleet.Millis(p.run.GetHealth().GetIntervalMs())) {
		if errors.Is(s.confirm(ctx, p, read, version), errOtherVersion) {
			return true
		}
	}
	return false
}

// confirmFirstData is part of a program's readiness, so a program that cannot confirm anything fails in its own rollout, and not in the data's.
func (s *supervisor) confirmFirstData(ctx context.Context, p *program) error {
	for _, v := range p.order.GetData() {
		if err := s.confirm(ctx, p, p.run.Reads[v.Name], versionName(v.Name, v.Release.GetBuild())); err != nil {
			return fmt.Errorf("it does not confirm the data of %s: %w", v.Service, err)
		}
	}
	return nil
}

// resumeReloads goes on with the changes of a program that has been adopted. The caller holds mu.
func (s *supervisor) resumeReloads(p *program) {
	for _, v := range p.status.Data {
		v.Next = nil
		if version := versionName(v.Name, v.Release.GetBuild()); p.template.Data.leadsTo(v.Name) != version && !v.HostFault {
			_ = p.template.Data.point(v.Name, version) // The predecessor was killed before it had recorded a switch.
			s.beginReload(p, v, true)
		} else if v.Loading {
			s.beginReload(p, v, true)
		}
	}
}
