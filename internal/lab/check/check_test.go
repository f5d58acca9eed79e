package check

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// Most histories with a violation are listed beside a similar one that has none.
func TestStories(t *testing.T) {
	const ok, refused, unknown = history.OK, history.Refused, history.Unknown
	const host, kill, isolate = scenario.Host, scenario.Kill, scenario.Isolate
	s := newStory
	shipped := func() *story { return s().ship(10, "new").runs(11, "new", h1, h2).succeeds(15, "new") }
	trying := func(build string) *story { return s().ship(10, build).runs(11, build, h1) }
	losesPower := func() *story {
		return shipped().fault(19, 90, isolate, host, h1).fault(20, 21, scenario.PowerLoss, host, h1).fails(20)
	}
	crashed := func() *story { return trying("bad").logs(12, history.Crashed, "bad", h1) }
	wave := func(number uint32) *story {
		hosts, _ := roaring.BitmapOf(number).MarshalBinary()
		list := &api.ListHostsResponse{Hosts: []*api.HostStatus{{Node: &api.Node{Name: h1, Number: 1}}}}
		return trying("new").goal(12, "new", &api.GoalView{WaveHosts: hosts}).timesOut(20, "new").runs(21, "old", h1).
			call(30, "ListHosts", ok, &api.ListHostsRequest{}, list)
	}
	appears := func(fate history.Fate) *story {
		st := s().call(10, "StartRollout", fate, &api.StartRolloutRequest{Key: "k", Build: "new"}, nil)
		st.accepts(12, "new", "new")
		return st.timesOut(20, "new")
	}
	again := func(cause api.Cause) *story {
		st := s().ship(10, "bad").rollsBack(12, "bad", cause)
		return st.call(20, "StartRollout", ok, &api.StartRolloutRequest{Key: "k", Build: "bad"}, st.accepts(20, "again", "bad")).timesOut(30, "again")
	}
	lifted := func(t float64, build string, fate history.Fate) *story {
		return again(api.Cause_CAUSE_VERDICT).
			call(t, "LiftBar", fate, &api.LiftBarRequest{Key: "lift", Service: "web", Build: build}, nil)
	}
	applied := func(retry bool, named string) *story {
		request := &api.ApplyServiceRequest{Key: "fix", Service: &api.Service{Name: "web"}, Retry: retry}
		return again(api.Cause_CAUSE_VERDICT).
			call(15, "ApplyService", ok, request, &api.ApplyServiceResponse{BarredBuilds: []string{named}})
	}
	// An operator ends a rollout that repeats the last success, and the success is withdrawn at 20 s.
	repeated := func(ended float64) *story {
		st := shipped()
		st.previous = &api.Release{Build: "new", Rollout: "new"}
		st.call(16, "StartRollout", ok, &api.StartRolloutRequest{Key: "k", Build: "new"}, st.accepts(16, "again", "new"))
		return st.withdraws(20, "new").runs(21, "old", h1, h2).shows(20, "again", func(r *api.Rollout) {
			r.Ending = &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Cause: api.Cause_CAUSE_OPERATOR,
				Reason: "because", Decided: stamp(ended), Ended: stamp(ended)}
		})
	}
	twice := func() *story {
		st := shipped()
		st.call(16, "StartRollout", ok, &api.StartRolloutRequest{Key: "k", Build: "new"}, st.accepts(16, "again", "new"))
		return st.succeeds(19, "again").withdraws(20, "again").runs(21, "old", h1, h2)
	}
	// A build that ran and timed out may be forgotten, once ten others have followed it. One that succeeded may not.
	timedOut := func() *story { return trying("new").timesOut(15, "new").runs(16, "old", h1) }
	followed := func(st *story, t float64) *story {
		for i := range keptSpare {
			st.call(t, "RegisterBuild", ok, &api.RegisterBuildRequest{Service: "web", Build: fmt.Sprint(i)}, nil)
		}
		return st
	}
	restoredEpoch := func(st *story, t float64, fate history.Fate) *story {
		return followed(st, t-1).call(t, "RegisterBuild", fate, &api.RegisterBuildRequest{Service: "web", Build: "new"}, nil)
	}
	read := func(st *story, t float64, ready *api.Stamp) *story {
		return st.call(t, "GetBuild", ok, &api.GetBuildRequest{}, &api.Build{Id: "new", Ready: ready})
	}
	then := func(st *story, t float64, build string) *story {
		return st.ship(t, build).runs(t+1, build, h1, h2).succeeds(t+5, build)
	}
	// The build before is shipped again and times out, and is the goal all the same once its successor is withdrawn.
	returns := func(left float64) *story {
		st := shipped()
		st.previous = st.rollouts["new"].Release
		st.call(16, "StartRollout", ok, &api.StartRolloutRequest{Key: "k", Build: "old"}, st.accepts(16, "again", "old"))
		return st.runs(17, "old", h1).timesOut(20, "again").runs(left, "new", h1).withdraws(60, "new").runs(61, "old", h1, h2)
	}
	// Or the withdrawal overtakes it, and the lab learns of the withdrawal first.
	overtaken := func(build string, cause api.Cause, ended float64) *story {
		st := shipped()
		st.previous = st.rollouts["new"].Release
		st.call(16, "StartRollout", ok, &api.StartRolloutRequest{Key: "k", Build: build}, st.accepts(16, "again", build))
		st.runs(17, build, h1).withdraws(20, "new").shows(21, "again", func(o *api.Rollout) {
			o.Ending = &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Cause: cause, Reason: "because",
				Decided: stamp(ended), Ended: stamp(ended)}
		})
		return st.runs(21, "old", h2).answers(50, build, h1)
	}
	// But one that is rejected is barred, and the withdrawal leads to the build before it.
	rejectedAndBack := func(left float64) *story {
		st := shipped()
		st.previous = st.rollouts["new"].Release
		then(st, 20, "b").previous = st.rollouts["b"].Release
		st.call(30, "StartRollout", ok, &api.StartRolloutRequest{Key: "k", Build: "new"}, st.accepts(30, "again", "new"))
		return st.runs(31, "new", h1).rollsBack(35, "again", api.Cause_CAUSE_OPERATOR).
			call(35, "Rollback", ok, &api.RollbackRequest{Key: "again", Service: "web"}, st.rollouts["again"]).
			withdraws(40, "b").runs(41, "old", h2).runs(left, "old", h1)
	}
	// The host starts the good build with a permit, is cut off, and switches to it after it has been withdrawn.
	switchesAlone := func(cutOff, until float64) *story {
		st := shipped()
		st.previous = st.rollouts["new"].Release
		return st.ship(16, "bad").runs(17, "bad", h1).timesOut(18, "bad").logs(19, history.Started, "new", h1).
			fault(cutOff, until, isolate, host, h1).logs(21, history.Ready, "new", h1).withdraws(22, "new").runs(23, "old", h2).
			answers(26, "bad", h1).answers(27, "new", h1).runs(31, "old", h1)
	}
	unlisted := func(later int) *story {
		st, page := s().merges(10, "a"), &api.ListCommitsResponse{}
		for i := range later {
			page.Commits = append(page.Commits, &api.Commit{Id: fmt.Sprint("c", i)})
			st.merges(11, page.Commits[i].Id)
		}
		last := page.Commits[later-1].Id
		return st.train(12, last).heals(20, last).call(30, "ListCommits", ok, &api.ListCommitsRequest{Service: "web"}, page)
	}
	success := func(healthy uint32, missing ...*api.MissingHost) *api.Ending {
		return &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, HealthyCount: healthy, Missing: missing}
	}
	judgeAll(t, map[string]telling{
		"a plain rollout":              {shipped().heals(20, "new"), ""},
		"no ending":                    {s().ship(10, "new"), "P1.*first shown at never"},
		"a late ending":                {s().ship(10, "new").timesOut(75, "new"), "P1.*due to end by 70"},
		"late for want of a majority":  {s().ship(10, "new").noMajority(30, 40).timesOut(75, "new"), ""},
		"late with a minority down":    {s().ship(10, "new").fault(30, 40, kill, scenario.Controller, "controller-1").timesOut(75, "new"), "P1"},
		"a third ending":               {s().ship(10, "new").ends(20, "new", &api.Ending{}), "P1.*neither"},
		"an ending that changes":       {shipped().timesOut(20, "new"), "P1.*two endings"},
		"an ending that goes away":     {shipped().shows(20, "new", func(r *api.Rollout) { r.Ending = nil }), "P1.*as running"},
		"another ending for a reader":  {shipped().reads(16, history.Reading{Rollout: "new", Outcome: scenario.RolledBack}), "P1.*its ending is succeeded"},
		"a reader that lags":           {shipped().reads(16, history.Reading{Rollout: "new"}), ""},
		"wrong bytes":                  {shipped().logs(12, history.BadPayload, "new", h1), "P2"},
		"bytes damaged after a start":  {shipped().fault(20, 20, scenario.Corrupt, host, h1).logs(30, history.BadPayload, "new", h1), ""},
		"bytes damaged before a start": {shipped().fault(6, 30, scenario.Corrupt, host, h1).logs(12, history.BadPayload, "new", h1), "P2"},

		"a failed request":          {s().fails(9).recovers(), "P3"},
		"a kill, until it is back":  {s().fault(8, 9, kill, host, h1).fails(8).fails(12).recovers(), ""},
		"a kill that is over":       {s().fault(6, 7, kill, host, h1).fails(12).recovers(), "P3"},
		"a kill of the agent alone": {s().fault(8, 10, kill, scenario.Agent, h1).fails(9).recovers(), "P3"},
		"a kill of another host":    {s().fault(8, 10, kill, host, h2).fails(9).recovers(), "P3"},
		"isolation":                 {s().fault(8, 10, isolate, host, h1).fails(9), "P3"},
		"a bad build that failed":   {crashed().fails(13).timesOut(14, "bad").runs(15, "old", h1), ""},
		"a bad build that is well":  {crashed().fails(11.5).timesOut(14, "bad").runs(15, "old", h1), "P3"},
		"a crash before any switch": {s().ship(10, "bad").logs(11, history.Started, "bad", h1).logs(12, history.Crashed, "bad", h1).fails(13).timesOut(14, "bad").recovers(), "P3"},

		"a start before the order":  {shipped().logs(8, history.Started, "new", h1), "P4.*no rollout"},
		"a start in its wave":       {wave(1), ""},
		"a start outside its wave":  {wave(2), "P4.*started.*no open wave.*\nP4.*switched"},
		"a return to an old build":  {shipped().logs(20, history.Started, "old", h1), "P4.*its goal was rollout new"},
		"a fallback":                {s().ship(10, "bad").runs(11, "bad", h1, h2).succeeds(15, "bad").runs(20, "old", h1), ""},
		"two back, from a failure":  {shipped().ship(20, "bad").runs(21, "bad", h1, h2).succeeds(25, "bad").runs(30, "old", h1), "P4.*its goal was rollout bad\nP4.*switched"},
		"a reboot, cut off":         {shipped().fault(18, 30, isolate, host, h1).fault(18, 19, kill, host, h1).runs(25, "old", h1), ""},
		"cut off, but healthy":      {shipped().fault(18, 30, isolate, host, h1).logs(25, history.Started, "old", h1), "P4"},
		"leaving a sound candidate": {trying("new").runs(13, "old", h1).goal(15, "new", nil).timesOut(20, "new"), "P4.*left the sound"},
		"a second look":             {crashed().runs(13, "old", h1).logs(14, history.Started, "bad", h1).goal(15, "bad", nil).timesOut(20, "bad"), ""},
		"flipping":                  {crashed().runs(13, "old", h1).runs(14, "bad", h1).goal(15, "bad", nil).timesOut(20, "bad").runs(21, "old", h1), "P4.*again"},
		"a third look in a row": {crashed().runs(13, "old", h1).logs(13.5, history.Started, "bad", h1).
			logs(14, history.Started, "bad", h1).goal(15, "bad", nil).timesOut(20, "bad"), "P4.*again"},
		"flipping after a second look": {crashed().runs(13, "old", h1).logs(13.5, history.Started, "bad", h1).
			runs(14, "bad", h1).goal(15, "bad", nil).timesOut(20, "bad").runs(21, "old", h1), "P4.*again"},
		"a third look": {crashed().runs(13, "old", h1).logs(13.2, history.Started, "bad", h1).runs(13.5, "old", h1).
			logs(14, history.Started, "bad", h1).goal(15, "bad", nil).timesOut(20, "bad"), "P4.*again"},
		"a start after a rollback":           {s().ship(10, "new").timesOut(20, "new").logs(20.1, history.Started, "new", h1), "P5.*started"},
		"a start just before it":             {s().ship(10, "new").timesOut(20, "new").logs(19.9, history.Started, "new", h1), ""},
		"a switch after a rollback":          {s().ship(10, "new").logs(19, history.Started, "new", h1).timesOut(20, "new").logs(21, history.Ready, "new", h1).answers(21.1, "new", h1).answers(22, "old", h1), "P5.*switched"},
		"a start after a withdrawal":         {shipped().withdraws(20, "new").runs(21, "old", h1, h2).logs(25, history.Started, "new", h1), "P5.*withdrawn"},
		"a withdrawal that it missed":        {shipped().fault(18, 40, isolate, host, h1).fault(21, 22, kill, host, h1).withdraws(20, "new").runs(21, "old", h2).runs(30, "new", h1).runs(41, "old", h1), ""},
		"shipped twice, withdrawn once":      {twice().heals(30, "old"), ""},
		"and then started":                   {twice().logs(25, history.Started, "new", h1), "P5.*withdrawn"},
		"a slow rollback":                    {trying("new").timesOut(20, "new").runs(45, "old", h1), "P5.*due back"},
		"slow, but out of reach":             {trying("new").timesOut(20, "new").fault(19, 30, isolate, host, h1).runs(45, "old", h1), ""},
		"back, and the goal again later":     {returns(21), ""},
		"late, and the goal again later":     {returns(45), "P5.*due back"},
		"overtaken, and the goal at once":    {overtaken("old", api.Cause_CAUSE_OVERTAKEN, 20), ""},
		"overtaken, and not the goal":        {overtaken("b", api.Cause_CAUSE_OVERTAKEN, 20), "P5.*due back"},
		"overtaken by a later entry":         {overtaken("old", api.Cause_CAUSE_OVERTAKEN, 20.5), "P5.*due back.*\nP5.*due back"},
		"stalled, and not overtaken":         {overtaken("old", api.Cause_CAUSE_STALLED, 20), "P5.*due back.*\nP5.*due back"},
		"a switch alone, from a sick build":  {switchesAlone(20, 30).logs(20, history.Unhealthy, "bad", h1), ""},
		"a switch alone, from a healthy one": {switchesAlone(20, 30), "P5.*switched.*withdrawn"},
		"a switch long after being cut off":  {switchesAlone(6, 7).logs(25, history.Unhealthy, "bad", h1), "P5.*switched.*withdrawn"},
		"a switch from a healthy successor":  {switchesAlone(20, 30).logs(20, history.Unhealthy, "bad", h1).runs(24, "old", h1).answers(26.5, "old", h1), "P5.*switched.*withdrawn"},
		"back from a rejected one":           {rejectedAndBack(41), ""},
		"late from a rejected one":           {rejectedAndBack(100), "P5.*due back"},
		"a rejected build again":             {again(api.Cause_CAUSE_VERDICT), "P5.*accepted again"},
		"a build that timed out":             {again(api.Cause_CAUSE_DEADLINE), ""},

		"a bar that was lifted":            {lifted(15, "bad", ok), ""},
		"one that may have been lifted":    {lifted(5, "bad", unknown), ""},
		"a lift that was refused":          {lifted(15, "bad", refused), "P5.*accepted again"},
		"a lift before the bar":            {lifted(5, "bad", ok), "P5.*accepted again"},
		"a lift after the new rollout":     {lifted(25, "bad", ok), "P5.*accepted again"},
		"the lift of another bar":          {lifted(15, "new", ok), "P5.*accepted again"},
		"a start on the lift alone":        {lifted(15, "bad", ok).logs(17, history.Started, "bad", h1), "P5.*started"},
		"a retry with new settings":        {applied(true, "bad"), ""},
		"new settings without a retry":     {applied(false, "bad"), "P5.*accepted again"},
		"a retry that names another build": {applied(true, "new"), "P5.*accepted again"},
		"a repeat undone with its success": {repeated(20), ""},
		"a repeat undone by nobody":        {repeated(18), "P8.*again was undone"},

		"a host that never ran it":               {trying("new").succeeds(15, "new"), "P6.*without naming west.*\nP6.*at most 1"},
		"a bake that was cut short":              {trying("new").runs(14, "new", h2).succeeds(15, "new"), "P6.*without naming west.*\nP6"},
		"a program that outlives its supervisor": {trying("new").runs(11, "new", h2).fault(12, 12, scenario.Kill, scenario.Supervisor, h1).succeeds(15, "new"), ""},
		"one that dies with it": {
			trying("new").runs(11, "new", h2).fault(12, 12, scenario.Kill, scenario.Supervisor, h1).fails(12.1).runs(14, "new", h1).succeeds(15, "new"),
			"P6.*without naming east.*\nP6",
		},
		"silence for health": {trying("new").runs(11, "new", h2).fault(12, 40, isolate, host, h2).succeeds(30, "new"), "P6.*without naming west.*\nP6"},
		"too many missing":   {trying("new").ends(15, "new", success(1, &api.MissingHost{Name: h2, Reason: "dead"})), "P6.*under 99.5"},
		"a host left behind": {shipped().heals(20, "new").add(22, history.Event{Last: &history.Probe{Host: h1, Service: "web", Build: "old"}}), "P6.*never brought"},

		"ready in two regions":           {shipped().copies(10.5, "new", false, 0, 1), ""},
		"ready in one":                   {shipped().copies(10.5, "new", false, 0), "P7.*shown as ready"},
		"no repair":                      {shipped().fault(16, 17, scenario.Wipe, scenario.Store, "store-1").heals(20, "new").copies(90, "new", true, 0), "P7.*not repaired"},
		"run before ready":               {shipped().call(12, "GetBuild", ok, &api.GetBuildRequest{}, &api.Build{Id: "new"}), "P7.*not ready"},
		"a forgotten build made anew":    {read(restoredEpoch(timedOut(), 20, ok), 21, nil), ""},
		"unready before it is made anew": {read(restoredEpoch(timedOut(), 21, ok), 20, nil), "P7.*not ready"},
		"made anew with none between":    {read(timedOut().call(20, "RegisterBuild", ok, &api.RegisterBuildRequest{Build: "new"}, nil), 21, nil), "P7.*not ready"},
		"not made anew, but refused":     {read(restoredEpoch(timedOut(), 20, refused), 21, nil), "P7.*not ready"},
		"made anew, ready, and unready":  {read(read(restoredEpoch(timedOut(), 20, ok), 22, stamp(22)), 60, nil), "P7.*not ready"},
		"the goal made anew":             {read(restoredEpoch(shipped(), 20, ok), 21, nil), "P7.*not ready"},
		"the third newest made anew":     {read(restoredEpoch(then(then(shipped(), 20, "b"), 30, "c"), 40, ok), 41, nil), "P7.*not ready"},
		"the candidate made anew":        {read(restoredEpoch(timedOut(), 13, ok), 14, nil), "P7.*not ready"},
		"made anew and run too soon":     {read(restoredEpoch(timedOut().runs(21, "new", h1), 20, ok), 22, nil), "(?s).*P7.*not ready"},

		"a refused ship that runs":    {appears(refused), "P8.*refused"},
		"a ship in doubt that runs":   {appears(unknown), ""},
		"a ship without a majority":   {s().noMajority(8, 12).ship(10, "new").timesOut(20, "new"), "P8.*no majority"},
		"a refusal":                   {s().noMajority(8, 30).put(20, "a", refused), ""},
		"doubt for a refusal":         {s().noMajority(8, 30).put(20, "a", unknown), "P8.*had no majority"},
		"a refused write that is in":  {s().put(10, "a", refused).get(11, "a"), "P8.*was refused.*\nP10"},
		"a power cut keeps the build": {losesPower().runs(27, "new", h1), ""},
		"a power cut loses it":        {losesPower().runs(27, "old", h1), "P8.*in place of its last good"},
		"a cut-off host stays down":   {s().fault(10, 90, isolate, host, h1).fault(11, 12, kill, host, h1).fails(11).runs(91, "old", h1), "P8.*nothing healthy"},

		"a commit in a later train":          {s().merges(10, "a").merges(11, "b").train(20, "b").heals(90, "b"), ""},
		"a late commit":                      {s().merges(10, "a").train(60, "a"), "P9.*due by 50"},
		"late because of a fault":            {s().merges(10, "a").noMajority(20, 30).train(60, "a"), ""},
		"a commit long shipped and unlisted": {unlisted(keptCommits), ""},
		"one that is unlisted too soon":      {unlisted(keptCommits - 1), "P9.*not among"},
		"a commit that is lost":              {s().merges(10, "a").heals(11, "old"), "P9.*never"},

		"a write in doubt that lands": {s().put(10, "a", unknown).put(11, "b", ok).get(12, "b").get(13, "a"), ""},
		"a stale read":                {s().put(10, "a", ok).put(11, "b", ok).get(12, "a"), "P10.*no order"},
		"a repeat that runs twice":    {s().put(10, "a", ok).put(11, "b", ok).put(12, "a", ok).get(13, "a"), "P10.*no order"},
		"an epoch that goes back":     {s().reads(10, history.Reading{Epoch: 5}).goal(11, "", &api.GoalView{Epoch: 4}), "P10.*gave epoch 4"},
		"a relay that goes back":      {s().reads(10, history.Reading{Epoch: 5}).reads(11, history.Reading{Epoch: 4}), "P10.*went back"},
		"an epoch used twice":         {s().goal(10, "", &api.GoalView{Epoch: 4}).goal(11, "", &api.GoalView{Epoch: 4, LastWave: true}), "P10.*two goals"},
		"a success that is forgotten": {shipped().heals(20, "old"), "P10.*newest success"},
		"a rollout that is forgotten": {s().reads(10, history.Reading{Rollout: "lost", StableBuild: "old"}).heals(20, "old"), "P10.*ever knew"},
		"a sound build blamed":        {s().ship(10, "new").rollsBack(12, "new", api.Cause_CAUSE_VERDICT), "P10.*blamed"},
		"a node that crashes":         {s().add(10, history.Event{Exit: &history.Exit{Node: h1}}), "P10.*by itself"},
	})
}

// want matches the story's violations, if it has any.
type telling struct {
	story *story
	want  string
}

func TestAHostThatFetchesNothingGoesBackOnlyToABuildThatAGoalNames(t *testing.T) {
	// The host has run "old", and none of the others.
	for _, c := range []struct {
		missed    int
		starts    string
		forbidden bool
	}{{2, "old", false}, {4, "old", false}, {6, "old", false}, {5, "v0", false}, {6, "v0", true}} {
		st := newStory().fails(9)
		for i := range c.missed {
			build, at := fmt.Sprint("v", i), float64(10+5*i)
			st.ship(at, build).runs(at+1, build, h2).succeeds(at+4, build)
		}
		got := strings.Join(st.runs(50, c.starts, h1).judge().Violations, "\n")
		if strings.Contains(got, "P4") != c.forbidden {
			t.Errorf("%+v: got:\n%s", c, got)
		}
	}
}

func judgeAll(t *testing.T, stories map[string]telling) {
	for name, c := range stories {
		got := strings.Join(c.story.judge().Violations, "\n")
		if (got == "") != (c.want == "") || !regexp.MustCompile("^"+c.want+".*$").MatchString(got) {
			t.Errorf("%s: want %q, got:\n%s", name, c.want, got)
		}
	}
}

func TestTheCheckerSharesNoCodeWithTheProduct(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for path := range strings.FieldsSeq(string(out)) {
		name, internal := strings.CutPrefix(path, "github.com/fleetwave/fleetwave/internal/")
		if internal && !strings.HasPrefix(name, "lab/") && name != "support/clock" {
			t.Errorf("it imports %s", path)
		}
	}
}
