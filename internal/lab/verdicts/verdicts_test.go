package verdicts

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

func TestMain(m *testing.M) {
	ServeProgram()
	os.Exit(m.Run())
}

var eventually = waittest.Poller(200*time.Millisecond, 3*time.Minute)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// smallFleet has nine hosts, all of which have served a sound build for a while.
func smallFleet(t *testing.T) *loadedFleet {
	t.Parallel()
	program := devtest.Build(t, "fleetwave", t.TempDir())
	f, err := startFleet(t.Context(), program, Shape{Regions: 3, HostsPerRegion: 3, RequestsPerSecond: 400, Connections: 400}, 2)
	must(t, err)
	t.Cleanup(func() { must(t, f.close()) })
	must(t, f.install(t.Context(), Behaviour{Name: "sound"}))
	must(t, f.settle(t.Context(), "sound"))
	return f
}

func (f *loadedFleet) awaitOutput(t *testing.T, pattern string, args ...string) (output string) {
	t.Helper()
	eventually(t, "fleetwave "+args[0]+" says "+pattern, func() bool {
		output, _ = f.command(t.Context(), args...)
		return regexp.MustCompile(pattern).MatchString(output)
	})
	return output
}

func TestABuildWhoseRequestsFailIsRolledBackUnlessVerdictsAreOnlyObserved(t *testing.T) {
	f := smallFleet(t)
	must(t, f.apply(t.Context(), "rollout: {waves: [40, 100], bake: 5m, traffic: {mode: judge, warm_up: 1s}}"))
	r, err := f.ship(t.Context(), Behaviour{Name: "failing", Failing: 0.5})
	must(t, err)
	if r.Ending.Cause != api.Cause_CAUSE_VERDICT || !strings.Contains(r.Ending.Reason, "its traffic is bad") || len(r.Waves) != 1 {
		t.Fatalf("the rollout is %v", r)
	}
	must(t, f.settle(t.Context(), "sound"))

	must(t, f.apply(t.Context(), "rollout: {waves: [40, 100], bake: 5m, traffic: {mode: observe, warm_up: 1s}}"))
	go f.ship(t.Context(), Behaviour{Name: "observed", Failing: 0.5})
	f.awaitOutput(t, "baking", "status", service)
	f.awaitOutput(t, `(?ms)^Traffic +[^\n]*\bbad$.*^so far +failed `, "status", service)
	_, err = f.command(t.Context(), "promote", service)
	must(t, err)
	if shown := f.awaitOutput(t, "wave 2 opened", "show", service); !strings.Contains(shown, "traffic: ") {
		t.Errorf("the first wave's verdict is not on record:\n%s", shown)
	}
}

func TestACommitWhoseRequestsFailIsCaughtOnTheCanaries(t *testing.T) {
	f := smallFleet(t)
	commit, err := f.commit(t.Context(), Behaviour{Name: "failing", Failing: 0.5})
	must(t, err)
	const rollout = "rollout: {waves: [100], bake: 5m, traffic: {warm_up: 1s}, canary: {hosts: {name: [region1-1, region2-1, region3-1]}, group_size: 3}}"
	must(t, f.apply(t.Context(), "source: {repository: "+f.repository()+", build: 'true', output: out}\n"+rollout))

	var run *api.CanaryRun
	eventually(t, "the canary run ends", func() bool {
		run = f.canaryRunOf(t.Context(), commit)
		return run.GetEnded() != nil
	})
	if run.Result != api.CanaryRun_RESULT_FAILED || !strings.Contains(run.Reason, "its traffic is bad") || len(run.FailedOn) < 2 {
		t.Fatalf("the run is %v", run)
	}
	// The canaries would try that commit again and again, and not be idle. So it is replaced by one that has nothing to build.
	for _, args := range []string{"rm -rq out", "-c user.name=a -c user.email=a@example.com commit --amend --allow-empty -m empty"} {
		devtest.Run(t, "git", append([]string{"-C", f.repository()}, strings.Fields(args)...)...)
	}
	tip := strings.TrimSpace(devtest.Run(t, "git", "-C", f.repository(), "rev-parse", "HEAD"))
	eventually(t, "the rewritten branch is accepted", func() bool {
		_, err := f.api.AcceptTip(t.Context(), &api.CommitOrder{Service: service, Commit: tip})
		return err == nil
	})
	eventually(t, "the failing commit is dropped", func() bool {
		found, _ := f.api.GetCommit(t.Context(), &api.GetCommitRequest{Service: service, Commit: commit})
		return found.GetCommit().GetDropped()
	})
	must(t, f.settle(t.Context(), "sound"))

	// This rollout's only wave is its last, so the canaries are the only hosts left on the stable build.
	r, err := f.ship(t.Context(), Behaviour{Name: "shipped", Failing: 0.5})
	must(t, err)
	if !strings.Contains(r.Ending.Reason, "its traffic is bad") || !strings.Contains(r.Ending.Reason, "on the old:") {
		t.Errorf("the idle canaries were not the control: %s", r.Ending.Reason)
	}
}

func TestClientsOfAHostThatDoesNotAnswerKeepToTheirConnections(t *testing.T) {
	address := fmt.Sprintf("127.%d.%d.1:%s", 1+rand.N(254), rand.N(256), port)
	listener, err := net.Listen("tcp", address)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	go new(loadedFleet).load(ctx, &api.Node{Address: address}, Shape{RequestsPerSecond: 2000, Connections: 20}, 0.5)
	for open := 1; ; open++ {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		// The clients that were waiting for a connection may each open one as they are cancelled.
		if open > 10 && ctx.Err() == nil {
			t.Fatal("a host that gets half of the requests has more than half of the connections")
		}
	}
}
