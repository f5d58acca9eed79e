package fleet

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/script"
)

// The limits on what a service may set.
const (
	minDeadline    = 10 * time.Second
	maxWaves       = 20
	maxComparisons = 16
	maxNotified    = 8

	// A program's limits also hold for the processes that start it, which need this much.
	minMemoryBytes = 32 << 20
	minCPUMillis   = 50
	minProcesses   = 32
	// The kernel accepts no higher limits.
	maxCPUMillis = 100_000_000
	maxProcesses = 1 << 22

	maxEvery           = 30 * 24 * time.Hour
	maxCanaryGroupSize = 100

	// minSilence is longer than a host takes to move to another relay.
	minSilence = 10 * time.Second
)

var imagePlatform = regexp.MustCompile(`^linux/\w+(/[\w.]+)?$`)

var folderName = regexp.MustCompile(`^\w[\w.-]{0,127}$`)

// defaultRevertsPerHour is about three times what a branch needs that gets 600 commits an hour, 1.5% of them bad.
const defaultRevertsPerHour = 30

const defaultBake = 10 * time.Second

// TimeAllowed is how long a rollout may run before the leader gives up. The rest of the deadline is slack, for permits
// to run out and for an election or two.
func TimeAllowed(p *api.Policy) time.Duration {
	deadline := Millis(p.GetDeadlineMs())
	return deadline - min(max(deadline/10, 5*time.Second), time.Minute)
}

// FillWaves gives a policy the waves and the bake that it does not state: [10, 100] and defaultBake, which keep a program that dies
// soon after its start from most hosts. They give way to what is stated, so that they never cost a rollout its deadline.
func FillWaves(p *api.Policy, bakeStated bool) {
	orDefault(&p.DeadlineMs, MaxDeadline.Milliseconds())
	forBakes := TimeAllowed(p) / 2
	if len(p.WavesPercent) == 0 && 2*Millis(p.BakeMs) > forBakes {
		p.WavesPercent = []float64{100}
	} else if len(p.WavesPercent) == 0 {
		p.WavesPercent = []float64{10, 100}
	}
	if !bakeStated {
		p.BakeMs = max(0, min(defaultBake, forBakes/time.Duration(len(p.WavesPercent)))).Milliseconds()
	}
}

// FillDefaults completes a service in place.
func FillDefaults(s *api.Service) {
	if src := s.Source; src != nil {
		orDefault(&src.Branch, "main")
		orDefault(&src.BuildTimeoutMs, (20 * time.Minute).Milliseconds())
		orDefault(&src.PollMs, 1000)
		if RevertsCulprits(src) {
			orDefault(&src.MaxRevertsPerHour, defaultRevertsPerHour)
		}
		fillForge(src)
	}

	orDefault(&s.Run, &api.Run{})
	fillOnce(s)
	fillData(s)
	orDefault(&s.Run.DrainMs, DefaultDrain.Milliseconds())
	dropIdleMarks(s)
	fillAdvertise(s.Run)
	orDefault(&s.Run.StopSignal, "SIGTERM")
	orDefault(&s.Run.Health, &api.Health{})
	switch {
	case s.Run.Listen == "":
		orDefault(&s.Run.Front, api.Run_FRONT_NONE)
	case s.Run.Health.HttpPath != "":
		orDefault(&s.Run.Front, api.Run_FRONT_HTTP)
	default:
		orDefault(&s.Run.Front, api.Run_FRONT_TCP)
	}
	orDefault(&s.Run.Health.IntervalMs, 500)
	orDefault(&s.Run.Health.TimeoutMs, 2000)
	orDefault(&s.Run.Health.Failures, 3)
	orDefault(&s.Run.Health.StartTimeoutMs, 60_000)

	orDefault(&s.Hosts, &api.Selector{})
	orDefault(&s.Policy, &api.Policy{})
	// The API cannot tell a bake of zero from none at all, so zero is taken at its word only beside waves.
	FillWaves(s.Policy, s.Policy.BakeMs != 0 || len(s.Policy.WavesPercent) > 0)
	for _, c := range s.Policy.Comparisons {
		orDefault(&c.IntervalMs, min(max(s.Policy.BakeMs/4, 1000), 30_000))
	}
	if s.Source == nil && s.Policy.Canary.GetShare() != nil {
		s.Policy.Canary = nil // There are no commits to try, so every host stays in the count.
	}
	if canary := s.Policy.Canary; canary != nil {
		orDefault(&canary.GroupSize, DefaultCanaryGroupSize)
	}
	if traffic := s.Policy.Traffic; traffic != nil {
		orDefault(&traffic.WarmUpMs, min(max(s.Policy.BakeMs/5, 1000), 60_000))
	}
	orDefault(&s.Policy.RollbackDeadlineMs, MaxRollbackDeadline.Milliseconds())
}

func orDefault[T comparable](field *T, value T) {
	var zero T
	if *field == zero {
		*field = value
	}
}

// ParseMount splits an entry of run.mounts, which is a path that may be followed by ":ro" or ":rw".
func ParseMount(mount string) (path string, writable bool) {
	if path, writable = strings.CutSuffix(mount, ":rw"); writable {
		return path, true
	}
	return strings.TrimSuffix(mount, ":ro"), false
}

// CheckService returns everything that is wrong with a service whose defaults are filled in. It names fields as the
// service file does.
func CheckService(s *api.Service) error {
	problems := []error{CheckName("name", s.GetName()), checkAfter(s), checkOnce(s)}
	need := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}

	need(s.GetName() != AgentService || s.GetSource() == nil, "source cannot be set for %s: no builder may feed it", AgentService)
	if src := s.GetSource(); src != nil {
		need(src.Repository != "" && !strings.HasPrefix(src.Repository, "-"),
			"source.repository must be a URL or path that git can fetch")
		need(!strings.HasPrefix(src.Branch, "-"), "source.branch %q is not a branch name", src.Branch)
		need(src.BuildCommand != "" || src.Output == "" && src.VerifyCommand == "",
			"source.build is missing: give the command that builds the program or, if your own CI builds it, leave out output and verify too")
		need(src.BuildCommand == "" || filepath.IsLocal(src.Output), "source.output %q must be a path inside the checkout", src.Output)
		need(src.BuildTimeoutMs > 0 && src.PollMs > 0, "source.timeout and source.poll must be positive")
		need(api.Source_OnCulprit_name[int32(src.OnCulprit)] != "", "source.on_culprit must be wait, revert or propose")
		need(src.GetRevertAfterMs() >= 0, "source.revert_after cannot be negative")
		need(!src.Hold || src.BuildCommand != "", "source.hold needs source.build, since your own CI builds only the commits of the branch")
		for _, path := range src.InOrder {
			need(filepath.IsLocal(strings.TrimPrefix(path, "!")), "source.in_order has %q, and must have paths inside the repository", path)
		}
		_, unsafeBuild := script.Args(src.BuildCommand, script.Build)
		need(unsafeBuild == nil, "source.build %v", unsafeBuild)
		_, unsafeVerify := script.Args(src.VerifyCommand, script.Verify)
		need(unsafeVerify == nil, "source.verify %v", unsafeVerify)
		problems = append(problems, checkForge(src))
		need(src.PushCredential == "" || filepath.IsAbs(src.PushCredential),
			"source.push_credential must be the absolute path of a file on the builders, and not the secret itself")
		problems = append(problems, checkPaths("source.paths", src.Paths))
		need(src.Platform == "" || imagePlatform.MatchString(src.Platform), "source.platform must be such as linux/arm64")
	}

	run, health := s.GetRun(), s.GetRun().GetHealth()
	inContainer := run.GetRuntime() == api.Run_RUNTIME_CONTAINER
	need(inContainer || run.GetRuntime() == api.Run_RUNTIME_PROCESS, "run.runtime must be process or container")
	need(inContainer || len(run.GetCommand()) > 0 || IsDataService(run), "run.command is missing: give the command that starts the program")
	need(inContainer || len(run.GetMounts()) == 0, "run.mounts is only for containers: a process sees the whole host")
	for _, mount := range run.GetMounts() {
		path, _ := ParseMount(mount)
		need(filepath.IsAbs(path) && path == filepath.Clean(path) && path != "/",
			"run.mounts has %q, and must have absolute paths such as /srv/files, or /srv/files:rw to allow writing", mount)
	}
	if run.GetFront() == api.Run_FRONT_NONE {
		need(run.GetListen() == "" && (health.GetHttpPath() == "" || run.GetPort() != 0),
			"run.front is none, so run.listen and run.health.http have no use")
	} else {
		problems = append(problems, checkListen("run.listen", run.GetListen()))
	}
	need(api.Run_Replace_name[int32(run.GetReplace())] != "", "run.replace must be start-first or stop-first")
	need(!SharesDataUnasked(s, run), "run.replace is missing, and a program with data needs it: "+
		"write stop-first or, if the old and the new program can use those files at once, start-first")
	need(run.GetMaxDraining() <= mostDraining, "run.max_draining may be %d at most", mostDraining)
	need(run.GetProxyProtocol() <= 2, "run.proxy_protocol must be v1 or v2")
	need(run.GetProxyProtocol() == 0 || run.GetFront() == api.Run_FRONT_TCP,
		"run.proxy_protocol works only with the tcp front: set run.front to tcp")
	need(health.GetHttpPath() == "" || strings.HasPrefix(health.GetHttpPath(), "/"),
		"run.health.http %q must start with /", health.GetHttpPath())
	need(health.GetHttpPath() == "" || len(health.GetCommand()) == 0, "run.health has both http and command: keep one")
	need(min(run.GetDrainMs(), health.GetIntervalMs(), health.GetTimeoutMs(), health.GetStartTimeoutMs()) > 0,
		"the times under run must be positive")

	memory, cpu, processes := run.GetLimits().GetMemoryBytes(), run.GetLimits().GetCpuMillis(), run.GetLimits().GetProcesses()
	need(memory == 0 || memory >= minMemoryBytes, "run.limits.memory must be at least %dMiB", minMemoryBytes>>20)
	need(cpu == 0 || cpu >= minCPUMillis && cpu <= maxCPUMillis,
		"run.limits.cpu must be between %g and %d cores", minCPUMillis/1000.0, maxCPUMillis/1000)
	need(processes == 0 || processes >= minProcesses && processes <= maxProcesses,
		"run.limits.processes counts threads too, and must be between %d and %d", minProcesses, maxProcesses)
	data := run.GetData()
	need(data == "" || folderName.MatchString(data) || filepath.IsAbs(data) && data == filepath.Clean(data) && data != "/",
		"run.data is %q, and must be a folder's name such as db, or an absolute path such as /srv/db", data)
	problems = append(problems, checkVariables(run), checkPorts(run), checkHealthRequest(health), checkData(s))

	p := s.GetPolicy()
	last := 0.0
	for _, percent := range p.GetWavesPercent() {
		need(percent > last, "rollout.waves are cumulative and must rise, but %g follows %g", percent, last)
		last = percent
	}
	need(last == 100, "rollout.waves must end in 100")
	need(len(p.GetWavesPercent()) <= maxWaves, "rollout.waves may have %d entries at most", maxWaves)
	need(p.GetDeadlineMs() >= minDeadline.Milliseconds() && p.GetDeadlineMs() <= MaxDeadline.Milliseconds(),
		"rollout.deadline must be between %v and %v", minDeadline, MaxDeadline)
	need(p.GetRollbackDeadlineMs() > 0 && p.GetRollbackDeadlineMs() <= MaxRollbackDeadline.Milliseconds(),
		"rollout.rollback_deadline must be positive and at most %v", MaxRollbackDeadline)
	need(p.GetBakeMs() >= 0 && p.GetBakeMs() <= MaxDeadline.Milliseconds(), "rollout.bake must be between 0 and %v", MaxDeadline)
	bakes := Millis(p.GetBakeMs()) * time.Duration(len(p.GetWavesPercent()))
	need(bakes < TimeAllowed(p), "the bakes take %v, which is %v for each wave, but a rollout is given up after %v: "+
		"shorten rollout.bake, have fewer waves or raise rollout.deadline", bakes, Millis(p.GetBakeMs()), TimeAllowed(p))

	problems = append(problems, checkBounds(p), checkAdvertise(s.GetRun(), p))
	if rule := p.GetIgnoreSilent(); rule != nil {
		need(rule.AfterMs >= minSilence.Milliseconds() && rule.AfterMs <= maxEvery.Milliseconds(),
			"rollout.ignore_silent.after must be between %v and %v", minSilence, maxEvery)
		need(validAmount(rule.Max, 50), "rollout.ignore_silent.max must be a number of hosts, or a share up to 50%%")
	}
	if rule := p.GetIgnoreSlow(); rule != nil {
		need(rule.AfterMs >= minSilence.Milliseconds() && rule.AfterMs <= MaxDeadline.Milliseconds(),
			"rollout.ignore_slow.after must be between %v and %v", minSilence, MaxDeadline)
		need(validAmount(rule.Max, 50), "rollout.ignore_slow.max must be a number of hosts, or a share up to 50%%")
	}

	need(p.GetEveryMs() >= 0 && p.GetEveryMs() <= maxEvery.Milliseconds(), "rollout.every must be between 0 and %v", maxEvery)
	need(p.GetEveryMs() == 0 || s.GetSource() != nil, "rollout.every spaces the rollouts of merged commits, so it needs a source")
	if canary := p.GetCanary(); canary != nil {
		need(s.GetSource() != nil, "rollout.canary tries merged commits, so it needs a source")
		need(len(canary.GetHosts().GetLabels()) > 0 || canary.Share != nil,
			"rollout.canary chooses no hosts: give a share, such as 10%%, or under hosts a label that only the canaries have")
		need(canary.Share == nil || validAmount(canary.Share, 50), "rollout.canary.share must be a number of hosts, or a share up to 50%%")
		need(canary.GroupSize <= maxCanaryGroupSize, "rollout.canary.group_size may be %d at most", maxCanaryGroupSize)
	}

	if traffic := p.GetTraffic(); traffic != nil {
		need(run.GetFront() == api.Run_FRONT_HTTP || IsDataService(run), "rollout.traffic needs the http front, which sees each request: set run.front to http")
		need(traffic.WarmUpMs > 0 && traffic.WarmUpMs < p.GetBakeMs(),
			"rollout.traffic needs a rollout.bake that is longer than its warm_up, which is %v", Millis(traffic.WarmUpMs))
	}

	need(len(p.GetComparisons()) <= maxComparisons, "rollout.compare may have %d entries at most", maxComparisons)
	for i, c := range p.GetComparisons() {
		entry := fmt.Sprintf("rollout.compare[%d]", i)
		problems = append(problems, CheckName(entry+".name", c.Name), checkQueryHeaders(entry, c))
		need(c.IntervalMs > 0, "%s.interval must be positive", entry)
		need(c.GetLooksBackMs() >= 0, "%s.looks_back cannot be negative", entry)
		if len(c.Command) > 0 {
			need(c.Prometheus+c.Query == "" && c.Max == nil && c.MaxRatio == nil, "%s.command of %s "+
				"decides by its exit status: leave out prometheus, query and the limits", entry, c.Name)
			continue
		}
		need(isWebURL(c.Prometheus),
			"%s.prometheus of %s must be the server's URL, unless there is a command", entry, c.Name)
		need(tellsBuildsApart(c.Query),
			"%s.query of %s must use $build or $hosts, to tell the new from the old", entry, c.Name)
		need(c.Max != nil || c.MaxRatio != nil,
			"%s.max or max_ratio is missing from %s: say which values are bad", entry, c.Name)
	}

	problems = append(problems, checkStages(s.GetStages()))
	maxRunBytes := MaxRunBytes(s)
	need(proto.Size(run) <= maxRunBytes, "the run section has %d bytes, and with these stages and this rollout section it may have %d: "+
		"put large values in the build", proto.Size(run), maxRunBytes)

	need(len(s.GetNotify()) <= maxNotified, "notify may have %d entries at most", maxNotified)
	for _, receiver := range s.GetNotify() {
		need(isWebURL(receiver), "notify has %q, and must have http or https URLs", receiver)
	}

	return errors.Join(problems...)
}

func isWebURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != ""
}
