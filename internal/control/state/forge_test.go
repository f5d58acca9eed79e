package state_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func applyChanged(l *Log, change func(*api.Service)) error {
	spec := proto.CloneOf(l.Svc().Spec)
	change(spec)
	return l.Do(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}}).Err
}

func forgeAt(url, secret string) func(*api.Service) {
	return func(spec *api.Service) {
		spec.Source.Forge = &api.Forge{Kind: "gitea", Url: url, Project: "corvane/search", TokenSecret: secret}
	}
}

func reportOfForge(l *Log, report *api.ForgeReport) {
	report.SinceIndex = l.Svc().Forge.SinceIndex
	l.Must(&api.Command{Kind: &api.Command_ForgeReport{ForgeReport: report}})
}

func TestAForgesTokenGoesToNoProgramAndNoOtherSite(t *testing.T) {
	l := withPasswords(t)
	l.Must(setSecret("forge", "forge-1"))
	giveToPrograms := func(spec *api.Service) { spec.Run.Secrets["TOKEN"] = &api.SecretRef{Name: "forge"} }
	refused := func(what string, changes ...func(*api.Service)) {
		t.Helper()
		err := applyChanged(l, func(spec *api.Service) {
			for _, change := range changes {
				change(spec)
			}
		})
		if err == nil || !strings.Contains(err.Error(), "secret") {
			t.Fatalf("%s: %v", what, err)
		}
	}
	refused("a secret that is not set", forgeAt("https://forge.example", "missing"))
	refused("one file for both", forgeAt("https://forge.example", "forge"), giveToPrograms)
	refused("a secret that hosts still have", forgeAt("https://forge.example", "main"), func(spec *api.Service) { spec.Run.Secrets = nil })
	if err := applyChanged(l, forgeAt("https://forge.example", "forge")); err != nil {
		t.Fatal(err)
	}
	refused("another site", forgeAt("https://thief.example", "forge"))
	remove := &api.Command{Kind: &api.Command_DeleteSecret{DeleteSecret: &api.DeleteSecretRequest{Service: ServiceName, Name: "forge"}}}
	if l.Do(remove).Err == nil {
		t.Error("the token was deleted while in use")
	}

	if err := applyChanged(l, func(spec *api.Service) { spec.Source.Forge = nil }); err != nil {
		t.Fatal(err)
	}
	for _, version := range []string{"forge-2", "forge-3"} {
		refused("another site, after none", forgeAt("https://thief.example", "forge"))
		refused("programs, afterwards", giveToPrograms)
		l.Must(setSecret("forge", version))
	}
	l.Must(remove)
}

func TestWhatAForgeShowsIsForgottenWithItsProject(t *testing.T) {
	l, _ := proposing(t)
	sound := l.Svc().CommitByID("sound")
	report := &api.ForgeReport{Checksums: map[uint64]uint32{sound.Seq: 7, 1000: 8}}
	reportOfForge(l, report)
	applyChanged(l, func(spec *api.Service) { spec.Source.Forge.AutoMerge = "merge" })
	if sound.ForgeChecksum != 7 || l.Svc().Forge.Proposals[0].ObsoleteBecause != "" {
		t.Fatalf("after a small change, the commit is %v and the record is %v", sound, l.Svc().Forge)
	}
	reportOfForge(l, &api.ForgeReport{Trouble: "the project has moved"})
	applyChanged(l, func(spec *api.Service) { spec.Source.Forge.Project = "corvane/other" })
	l.Must(&api.Command{Kind: &api.Command_ForgeReport{ForgeReport: report}})
	if sound.ForgeChecksum != 0 {
		t.Error("the checksum of another project's status is kept")
	}
}

// proposing returns a log in which the revert of "bad", which takes "conflicts" with it, has an open pull request.
func proposing(t *testing.T) (*Log, *api.Proposal) {
	l := reverting(t, 10)
	l.Must(setSecret("forge", "forge-1"))
	applyChanged(l, func(spec *api.Service) {
		forgeAt("https://forge.example", "forge")(spec)
		spec.Source.OnCulprit = api.Source_ON_CULPRIT_PROPOSE
	})
	l.Merge("bad", "conflicts")
	l.Broke("bad", "conflicts")
	bad := l.Svc().CommitByID("bad")
	pushed := &api.Proposal{Branch: l.Svc().Proposal(bad).Branch, Commit: "revert", Reverts: []string{"bad", "conflicts"}, CheckedAgainst: "conflicts"}
	for range 2 {
		l.Must(&api.Command{Kind: &api.Command_FinishRevert{FinishRevert: &api.FinishRevertRequest{Culprit: "bad", Proposal: pushed}}})
		reportOfForge(l, &api.ForgeReport{Proposal: &api.Proposal{Branch: pushed.Branch, State: api.Proposal_STATE_OPEN, Url: "https://pull/1"}})
	}
	if len(l.Svc().Forge.Proposals) != 1 || notices(l, "commit.revert_proposed") != 1 || !l.Svc().ProposalIsCurrent(bad) ||
		!pending(l, "bad") || bad.Revert.Proposal.Url == "" {
		t.Fatalf("the culprit is %v, and the record is %v", bad, l.Svc().Forge)
	}
	return l, l.Svc().Forge.Proposals[0]
}

func TestAProposalIsRecognisedHoweverItIsMerged(t *testing.T) {
	forgeSays := func(l *Log, p *api.Proposal) {
		reportOfForge(l, &api.ForgeReport{Proposal: &api.Proposal{Branch: p.Branch, State: api.Proposal_STATE_MERGED, MergedAs: "merge"}})
	}
	for name, merge := range map[string]func(*Log, *api.Proposal){
		"with its message": func(l *Log, p *api.Proposal) { observe(l, &api.Commit{Id: "merge", Reverts: p.Reverts, Ignored: true}) },
		"with its title":   func(l *Log, _ *api.Proposal) { observe(l, &api.Commit{Id: "merge", Subject: "Revert bad: Oops (#1)"}) },
		"squashed, then merged": func(l *Log, _ *api.Proposal) {
			observe(l, &api.Commit{Id: "merge", MergedCommits: []*api.Commit{{Id: "squash", Subject: "Revert bad: Oops"}}})
		},
		"the forge says so first": func(l *Log, p *api.Proposal) { forgeSays(l, p); l.Merge("merge") },
		"the forge says so later": func(l *Log, p *api.Proposal) { l.Merge("merge"); forgeSays(l, p) },
	} {
		t.Run(name, func(t *testing.T) {
			l, p := proposing(t)
			observe(l, &api.Commit{Id: "other", Subject: `Revert "Revert bad: Oops"`})
			if l.Svc().ProposalIsCurrent(l.Svc().CommitByID("bad")) {
				t.Error("no builder is to look at it again, although the branch has moved")
			}
			merge(l, p)
			if bad := l.Svc().CommitByID("bad"); bad.Revert.GetCommit() != "merge" || len(l.Svc().RevertedWith("bad")) != 2 ||
				notices(l, "commit.reverted") != 1 || p.ObsoleteBecause == "" || l.Svc().CommitByID("merge").Ignored {
				t.Errorf("the culprit is %v, and the proposal is %v", bad, p)
			}
		})
	}
}

func TestACommitOutsideTheServicesPathsCannotPassForAProposalByItsTitle(t *testing.T) {
	l, p := proposing(t)
	observe(l, &api.Commit{Id: "theirs", Subject: "Revert bad: Oops", Ignored: true})
	if bad := l.Svc().CommitByID("bad"); bad.RevertedBy != "" || p.ObsoleteBecause != "" {
		t.Fatalf("the culprit is %v, and the proposal is %v", bad, p)
	}
	// A squashed proposal that changes nothing looks the same, until the forge names it.
	reportOfForge(l, &api.ForgeReport{Proposal: &api.Proposal{Branch: p.Branch, State: api.Proposal_STATE_MERGED, MergedAs: "theirs"}})
	if bad := l.Svc().CommitByID("bad"); bad.RevertedBy != "theirs" || l.Svc().CommitByID("theirs").Ignored {
		t.Errorf("the culprit is %v", bad)
	}
}

func TestAProposalIsObsoleteOnceItsReasonHasGone(t *testing.T) {
	for because, change := range map[string]func(*Log){
		"has fixed":    func(l *Log) { l.Merge("fix"); l.Built("fix") },
		"has reverted": func(l *Log) { observe(l, &api.Commit{Id: "by-hand", Reverts: []string{"bad"}}) },
		"may be the fix": func(l *Log) {
			shipped(l, "v1")
			shipped(l, "v2")
			l.Must(rollback())
			l.Must(thawOf(true))
		},
		"set aside": func(l *Log) {
			l.Must(&api.Command{Kind: &api.Command_Rebuild{Rebuild: &api.RebuildRequest{Commit: "bad"}}})
		},
		"no longer on the branch": func(l *Log) {
			l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: &api.ObserveCommitsRequest{After: "conflicts", Rewritten: true, Fork: "sound"}}})
		},
	} {
		l, p := proposing(t)
		if change(l); !strings.Contains(p.ObsoleteBecause, because) {
			t.Errorf("want %q, but the proposal is %v", because, p)
		}
	}
}

func TestADeclinedProposalIsMadeAgainOnlyOnRequest(t *testing.T) {
	l, p := proposing(t)
	bad := l.Svc().CommitByID("bad")
	reportOfForge(l, &api.ForgeReport{Proposal: &api.Proposal{Branch: p.Branch, State: api.Proposal_STATE_DECLINED, Url: p.Url}})
	l.Merge("later")
	if l.Svc().RevertWanted(bad) || !strings.Contains(refusal(l, "bad"), p.Url) || notices(l, "commit.revert_refused") != 1 {
		t.Fatalf("the culprit is %v", bad)
	}
	l.Time += time.Second
	l.Must(&api.Command{Kind: &api.Command_Rebuild{Rebuild: &api.RebuildRequest{Commit: "bad"}}})
	l.Broke("bad")
	if !pending(l, "bad") || l.Svc().Proposal(bad).Branch == p.Branch {
		t.Errorf("the culprit is %v", bad)
	}
}

func TestAForgeIsNotLeftWithAnOpenProposalWhileItAnswers(t *testing.T) {
	leave := func(spec *api.Service) { spec.Source.Forge.Project = "another/project" }
	for _, way := range []func(*api.Proposal) *api.ForgeReport{
		func(p *api.Proposal) *api.ForgeReport {
			return &api.ForgeReport{Proposal: &api.Proposal{Branch: p.Branch, State: api.Proposal_STATE_MERGED}}
		},
		func(*api.Proposal) *api.ForgeReport { return &api.ForgeReport{Trouble: "no such host"} },
	} {
		l, proposal := proposing(t)
		if err := applyChanged(l, leave); err == nil || !strings.Contains(err.Error(), proposal.Url) {
			t.Fatalf("with an open pull request: %v", err)
		}
		reportOfForge(l, way(proposal))
		if err := applyChanged(l, leave); err != nil {
			t.Error(err)
		}
	}
}

func TestAForgeIsToldOfTheCommitsThatARemovedSourceDrops(t *testing.T) {
	removeSource := func(l *Log) { applyChanged(l, func(spec *api.Service) { spec.Source = nil }) }
	for _, next := range []func(*Log){removeSource, func(l *Log) { orderDeletion(l) }} {
		l := New(t, 3, nil)
		l.Must(setSecret("forge", "forge-1"))
		applyChanged(l, forgeAt("https://forge.example", "forge"))
		l.Merge("waiting")
		svc := l.Svc()
		for _, order := range []func(*Log){removeSource, next} {
			order(l)
			if !slices.Equal(svc.ForgeToTell().GetAbandoned(), []string{"waiting"}) || l.ForgeToken(svc.Spec) == nil || svc.ForgeSource().GetForge() == nil {
				t.Fatalf("the forge's record is %v", svc.ForgeToTell())
			}
		}
		l.Must(&api.Command{Kind: &api.Command_ForgeReport{ForgeReport: &api.ForgeReport{SinceIndex: svc.ForgeToTell().SinceIndex, WoundUp: true}}})
		if svc.ForgeToTell() != nil || l.ForgeToken(svc.Spec) != nil {
			t.Errorf("the forge's record is still %v", svc.ForgeToTell())
		}
	}
}

func TestAForgeIsToldOfTheTryoutsOfAServiceThatLeavesIt(t *testing.T) {
	removeSource := func(l *Log) { applyChanged(l, func(spec *api.Service) { spec.Source = nil }) }
	for _, leave := range []func(*Log){removeSource, func(l *Log) { orderDeletion(l) }} {
		l := withStable(t, 4)
		l.Must(setSecret("forge", "forge-1"))
		applyChanged(l, forgeAt("https://forge.example", "forge"))
		id, svc := tried(l), l.Svc()
		if leave(l); svc.ForgeToTell() == nil || l.ForgeToken(svc.Spec) == nil || svc.Tryout(id) == nil {
			t.Errorf("the forge's record is %v, and the tryout %v", svc.ForgeToTell(), svc.Tryout(id))
		}
	}
}
