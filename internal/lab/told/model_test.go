package told

import (
	"fmt"
	"go/build"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// In a story's repository each commit is a letter, and a build is named by its commits. The commit n needs m, and x has been dropped.
type letters struct{}

func (letters) Changes(build string) ([]string, bool) { return strings.Split(build, ""), build != "" }
func (letters) Needs(commit string) []string          { return map[string][]string{"n": {"m"}}[commit] }
func (letters) Stands(commit string) bool             { return commit != "x" }
func (letters) Reverted(string) bool                  { return false }
func (letters) Gone(commit string) bool               { return commit == "x" }

// A story plays the fleet's part by hand. It begins with the builds a and ab having succeeded, as the rollouts r1 and r2.
type story struct {
	*Model
	View
	// run is what the next rollout gets.
	run *api.Run
}

func newStory() *story {
	s := &story{Model: New(letters{}), View: View{Service: &api.GetServiceResponse{Service: &api.Service{}}, Stages: []*api.GoodReleases{{}}}, run: &api.Run{}}
	return s.sets("v1").applies("first", "one", true).ships("a").ships("ab")
}

func (s *story) confirms(by string, request Request, rollout string) *story {
	s.Answered(Order{By: by, Request: request, GivenAt: s.Now(), LooksUp: true}, Answer{Rollout: rollout}, s.View)
	return s
}

func (s *story) sets(id string) *story {
	s.Secrets, s.run.Secrets = append(s.Secrets, &api.Secret{Name: "password", Id: id}), map[string]*api.SecretRef{"P": {Name: "password", Id: id}}
	return s.confirms("first", &api.SetSecretRequest{Key: id, Name: "password", Value: []byte(id), RollOut: true}, "")
}

func (s *story) applies(by, value string, rollOut bool) *story {
	s.run.Env = map[string]string{"A": value}
	file := &api.Service{Run: proto.CloneOf(s.run)}
	return s.confirms(by, &api.ApplyServiceRequest{Key: fmt.Sprint(s.Now()), Service: file, RollOut: rollOut, KeepOthersChanges: true}, "")
}

func (s *story) ships(build string) *story {
	id := fmt.Sprint("r", len(s.Rollouts)+1)
	r := &api.Rollout{Id: id, Previous: s.Stages[0].Stable, Release: &api.Release{Id: id, Rollout: id, Build: build, Run: proto.CloneOf(s.run)}}
	s.Rollouts, s.Service.ActiveRollout = append(s.Rollouts, r), id
	s.Changed(s.View)
	r.Ending, s.Service.ActiveRollout, s.Stages[0].Stable = &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED}, "", r.Release
	s.Changed(s.View)
	return s
}

// withdraws takes back a rollout, and returns to the one before just as that was.
func (s *story) withdraws(id string) *story {
	s.rollout(id).Withdrawal, s.Stages[0].Stable = &api.Withdrawal{}, s.rollout(id).Previous
	return s
}

func (s *story) rollsBack(id string) *story {
	return s.withdraws(id).confirms("first", &api.RollbackRequest{Key: "undo " + id}, id)
}

func (s *story) thaws() *story { return s.confirms("first", Thaw{&api.ServiceOrder{Key: "thaw"}}, "") }

func (s *story) rests(where ...*api.GetCommitResponse) *story {
	stable := s.Stages[0].Stable
	s.AtRest(s.View, Reports{&api.ServiceStatus{StableBuild: stable.Build, Health: &api.ServiceHealth{Healthy: 1}}, where}, []Host{{Serves: stable}})
	return s
}

func TestTheModelSeesEachKindOfWrong(t *testing.T) {
	says := func(commit, stage string, hosts uint32) *api.GetCommitResponse {
		return &api.GetCommitResponse{Commit: &api.Commit{Id: commit}, Stage: stage, LiveHosts: hosts}
	}
	for want, tell := range map[string]func(*story){
		"": func(s *story) {
			s.applies("second", "two", true).ships("ab").rollsBack("r3").thaws().applies("second", "three", true).ships("ab").sets("v2").ships("ab").ships("abc").rests(says("c", "live", 1))
		},
		"secret-falls":     func(s *story) { s.sets("v2").ships("ab").rollsBack("r3") },
		"secret-with-code": func(s *story) { s.sets("v2").ships("abc") },
		"same-secret-acts": func(s *story) {
			s.Secrets = append(s.Secrets, &api.Secret{Name: "password", Id: "again"})
			s.confirms("first", &api.SetSecretRequest{Key: "again", Name: "password", Value: []byte("v1"), RollOut: true}, "")
		},
		"code-ends-secret": func(s *story) {
			release := &api.Release{Id: "r3", Build: "ab", Run: proto.CloneOf(s.sets("v2").run)}
			ended := &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Cause: api.Cause_CAUSE_OVERTAKEN}
			s.Rollouts = append(s.Rollouts, &api.Rollout{Id: "r3", Previous: s.Stages[0].Stable, Release: release, Waves: []*api.Wave{{}}, Ending: ended})
			s.rollsBack("r2")
		},
		"secret-waits-for-nothing": func(s *story) { s.sets("v2").rests() },
		"removed-setting-returns": func(s *story) {
			s.applies("first", "two", true).ships("ab").rollsBack("r3").thaws().applies("first", "two", true).ships("abc")
		},
		"held-setting-ships": func(s *story) { s.applies("first", "two", false).ships("ab") },
		"setting-lost":       func(s *story) { s.applies("first", "two", true).rests() },
		"stale-file":         func(s *story) { s.applies("first", "two", true).applies("second", "one", true) },
		"data-moves": func(s *story) {
			s.run.Data = "db"
			s.applies("first", "one", true).ships("abc")
			s.run.Data = "db2"
			s.applies("first", "two", true)
		},
		"barred-build-returns": func(s *story) { s.rollsBack("r2").thaws().ships("ab") },
		"freeze-ignored":       func(s *story) { s.rollsBack("r2").ships("abc") },
		"held-commit-ships":    func(s *story) { s.confirms("first", Hold{&api.CommitOrder{Key: "hold", Commit: "c"}}, "").ships("abc") },
		"wrong-tip":            func(s *story) { s.confirms("first", Accept{&api.CommitOrder{Key: "accept", Commit: "c"}}, "") },
		"need-ignored":         func(s *story) { s.ships("abn") },
		"dropped-commit-ships": func(s *story) { s.ships("abx") },
		"train-goes-back":      func(s *story) { s.ships("ac") },
		"falsely-live":         func(s *story) { s.rests(says("c", "live", 0)) },
		"falsely-unknown":      func(s *story) { s.rests(says("b", "unknown", 1)) },
		"falsely-not-live":     func(s *story) { s.rests(says("b", "built", 1)) },
		"wrong-target": func(s *story) {
			s.withdraws("r2").confirms("first", &api.RollbackRequest{Key: "undo", Rollout: "r1"}, "r2")
		},
		"key-confirms-another-order": func(s *story) { s.confirms("first", &api.RollbackRequest{Key: "v1"}, "") },
		"repeat-gets-another-answer": func(s *story) { s.rollsBack("r2").confirms("first", &api.RollbackRequest{Key: "undo r2"}, "r1") },
		"refusal-or-repeat-acts": func(s *story) {
			s.withdraws("r2").Answered(Order{By: "first", Request: &api.RollbackRequest{Key: "undo"}, GivenAt: s.Now()}, Answer{Refusal: "no"}, s.View)
		},
		"two-orders-do-more": func(s *story) {
			second := Order{By: "second", Request: &api.RollbackRequest{Key: "undo"}, GivenAt: s.ships("abc").Now(), LooksUp: true}
			s.rollsBack("r3").withdraws("r2")
			s.Answered(second, Answer{Rollout: "r2"}, s.View)
		},
		"fallback-moves": func(s *story) {
			s.Stages[0].Fallback = &api.Release{Build: "a", Run: &api.Run{Data: "old"}}
			s.Changed(s.View)
		},
		"restore-moves-hosts": func(s *story) {
			s.Rollouts, s.Stages[0].Stable = s.Rollouts[:1], s.Rollouts[0].Release
			s.Restored(4, s.View)
			s.confirms("first", &api.KeepRequest{Key: "keep"}, "")
		},
	} {
		s := newStory()
		tell(s)
		if len(s.Violations) == 0 && want != "" || slices.ContainsFunc(s.Violations, func(v Violation) bool { return v.Rule != want }) {
			t.Errorf("the story of %q gives %v", want, s.Violations)
		}
	}
}

func TestTheModelSharesNoCodeWithTheProduct(t *testing.T) {
	own, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range own.Imports {
		if strings.Contains(path, "/internal/") {
			t.Errorf("it imports %s", path)
		}
	}
}
