package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestABuildThatWasUnderWayCountsOnlyIfItsCommandsStand(t *testing.T) {
	for name, change := range map[string]func(*api.Service){
		"verify": func(s *api.Service) { s.Source.VerifyCommand = "./tests" },
		"build":  func(s *api.Service) { s.Source.BuildCommand += " all" },
		"output": func(s *api.Service) { s.Source.Output += "/bin" },
		"poll":   func(s *api.Service) { s.Source.PollMs += 1000 },
	} {
		l := reverting(t, 10)
		l.Merge("next")
		job := l.Svc().BuildJob(l.Entry("next").Job())
		done := &api.FinishCommitRequest{Build: l.Publish("next"), CommandsDigest: fleet.CommandsDigest(job.Service.Source)}
		changeSource(l, change)
		l.FinishJob("builder-a", job, done)
		if c := l.Svc().CommitByID("next"); (c.Build != "") != (name == "poll") || c.Build == "" && !l.Svc().MayBuild(c) {
			t.Errorf("after a change of %s, the commit is %v", name, c)
		}
	}
}

func TestCommitsThatWereReadUnderFormerSettingsAreRefused(t *testing.T) {
	for name, change := range map[string]func(*api.Service){
		"branch":   func(s *api.Service) { s.Source.Branch = "release" },
		"paths":    func(s *api.Service) { s.Source.Paths = []string{"app"} },
		"in_order": func(s *api.Service) { s.Source.InOrder = []string{"app"} },
	} {
		l := reverting(t, 10)
		shipByTrain(l, "sound")
		report := func() *api.Command {
			return &api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: &api.ObserveCommitsRequest{
				After: "sound", Commits: []*api.Commit{{Id: name}}, ReadingDigest: fleet.ReadingDigest(l.Svc().Spec.Source),
			}}}
		}
		outdated := report()
		changeSource(l, change)
		rejected(l, outdated, "has changed since its branch was read")
		l.Must(report())
	}
}

func TestAFreedCommitShipsInNoBuildOfFormerCommands(t *testing.T) {
	for _, freedFirst := range []bool{false, true} {
		l := reverting(t, 10)
		shipByTrain(l, "sound")
		l.Merge("feature", "later")
		l.Built("later")
		l.Must(holdOrder("feature"))
		l.Finish("builder-a", &api.FinishCommitRequest{Commit: "later", Build: l.Publish("later alone")})
		shipByTrain(l, "later")
		if freedFirst {
			l.Must(freeOrder("feature"))
		}
		changeSource(l, func(s *api.Service) { s.Source.VerifyCommand = "./tests" })
		if !freedFirst {
			l.Must(freeOrder("feature"))
		}
		if c := l.Svc().CommitByID("later"); len(c.Without) > 0 || c.Build != "" || !l.Svc().MayBuild(c) {
			t.Errorf("with freedFirst=%t, the commit that is to carry it is %v", freedFirst, c)
		}
	}
}
