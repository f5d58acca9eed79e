package state_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func setByTeam(name, value string, flags ...string) *api.Command {
	all := strings.Join(flags, " ")
	order := &api.SetVariablesRequest{
		Set: map[string]string{name: value}, DespiteFreeze: strings.Contains(all, "--despite-freeze"), Retry: strings.Contains(all, "--retry"),
	}
	return &api.Command{By: "dave", ByDeployer: true, Kind: &api.Command_SetVariables{SetVariables: order}}
}

func withEnv(name, value string) func(*api.Run) {
	return func(run *api.Run) {
		if run.Env == nil {
			run.Env = map[string]string{}
		}
		run.Env[name] = value
	}
}

func wantEnv(l *Log, want string) {
	l.T.Helper()
	if got := fmt.Sprint(l.Svc().Stable().Run.Env); got != "map["+want+"]" {
		l.T.Fatalf("hosts have %s, and not %s; the changes are %v", got, want, l.Svc().Changes)
	}
}

func TestSettingAVariableLeavesOtherChangesAsTheyStand(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(*Log)
		last          string
	}{
		"held": {
			func(l *Log) { applyRun(l, false, withEnv("ADMIN", "1")) },
			func(l *Log) { shipped(l, "v2") }, "ADMIN:1 FLAG:on",
		},
		"frozen": {
			func(l *Log) { l.Must(freezeOf("a sale")); applyRun(l, true, withEnv("ADMIN", "1")) },
			func(l *Log) { l.Must(thawOf(true)); settled(l) }, "ADMIN:1 FLAG:on",
		},
		"rejected": {
			func(l *Log) {
				applyRun(l, true, withEnv("ADMIN", "1"))
				l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
			},
			func(l *Log) { settled(l); shipped(l, "v2") }, "FLAG:on",
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := New(t, 3, nil)
			shipped(l, "v1")
			c.before(l)
			l.Must(setByTeam("FLAG", "on", "--despite-freeze"))
			l.Must(succeed(settingsOpened(l), 3))
			wantEnv(l, "FLAG:on")
			if l.Do(nextSettings(l)).Err == nil {
				t.Fatal("the other change follows it")
			}
			c.after(l)
			wantEnv(l, c.last)
		})
	}
}

func TestAVariablePassesOnlyTheFreezeThatItsOrderMeant(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	l.Must(freezeOf("a sale"))
	rejected(l, setByTeam("FLAG", "on"), "--despite-freeze")
	l.Must(setByTeam("FLAG", "on", "--despite-freeze"))
	applyRun(l, true, withEnv("ADMIN", "1"))
	l.Must(succeed(settingsOpened(l), 3))
	wantEnv(l, "FLAG:on")

	l.Must(setByTeam("FLAG", "off", "--despite-freeze"))
	applyRun(l, true, withEnv("FLAG", "on"))
	rejected(l, nextSettings(l), "cannot roll out")

	l.Must(setByTeam("FLAG", "off", "--despite-freeze"))
	l.Must(freezeOf("touch nothing"))
	rejected(l, nextSettings(l), "cannot roll out")
}

func TestAVariableTakesNoFrozenBuildToALaterStage(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 2)
	l.Must(freezeOf("a sale"))
	l.Must(setByTeam("FLAG", "on", "--despite-freeze"))
	l.Must(succeed(settingsOpened(l), 3))
	l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))

	l.Must(thawOf(true))
	l.Must(succeed(opened(l, "v2"), 3))
	l.Must(freezeOf("a sale"))
	rejected(l, setByTeam("FLAG", "off", "--despite-freeze"), "would take it there")
}

func TestRejectedVariablesGoOutAgainOnlyOnRequest(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	l.Must(setByTeam("FLAG", "bad"))
	l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
	rejected(l, setByTeam("FLAG", "bad"), "--retry")
	l.Must(setByTeam("OTHER", "1"))
	settled(l)
	wantEnv(l, "OTHER:1")
	rejected(l, setByTeam("FLAG", "bad"), "--retry")
	l.Must(setByTeam("FLAG", "bad", "--retry"))
	settled(l)
	wantEnv(l, "FLAG:bad OTHER:1")
	if revision := l.Must(setByTeam("FLAG", "bad")).SettingsRevision; revision != 0 || isDue(l) {
		t.Errorf("the same value makes revision %d", revision)
	}
}

func TestAnOlderFileDoesNotTakeAVariableBackUnnoticed(t *testing.T) {
	l := New(t, 3, nil)
	older := proto.CloneOf(l.Svc().Spec)
	l.Must(setByTeam("FLAG", "on"))
	rejected(l, &api.Command{By: "ann", KeepOthersChanges: true, Kind: &api.Command_ApplyService{ApplyService: older}}, "changed by dave")
}

func TestADeployerGainsNothingByVariablesOrSecrets(t *testing.T) {
	l := withPasswords(t)
	secretByTeam := func(name string) *api.Command {
		cmd := setSecret(name, name+"-new")
		cmd.ByDeployer = true
		return cmd
	}
	l.Must(setSecret("forge", "forge-1"))
	l.Must(setSecret("path", "path-1"))
	if err := applyChanged(l, forgeAt("https://git.example.com", "forge")); err != nil {
		t.Fatal(err)
	}
	rejected(l, setByTeam("PATH", "/home/ann"), "only an admin")
	rejected(l, setByTeam("PASSWORD", "plain"), "is a secret")
	rejected(l, setByTeam("FLEETWAVE_SERVICE", "other"), "sets itself")
	rejected(l, setByTeam("LARGE", strings.Repeat("x", 4<<20)), "bytes")
	rejected(l, secretByTeam("forge"), "only an admin")
	rejected(l, secretByTeam("unknown"), "only an admin")
	l.Must(secretByTeam("main"))

	applyRun(l, true, func(run *api.Run) {
		run.Secrets["PATH"], run.Overrides[0].Env = &api.SecretRef{Name: "path"}, map[string]string{"LOCAL": "1"}
	})
	rejected(l, secretByTeam("path"), "only an admin")
	rejected(l, setByTeam("LOCAL", "2"), "run.overrides")
}

// Whatever comes between, a team's value that has succeeded stays until the team changes it, and an admin's change passes no freeze or hold.
func TestVariablesAndFilesInAnyOrder(t *testing.T) {
	for seed := range uint64(150) {
		random, l := rand.New(rand.NewPCG(seed, 1)), New(t, 3, nil)
		shipped(l, "v0")
		var story []string
		team, held, newest := "", map[string]bool{}, ""
		for step := range 30 {
			value, svc, act := fmt.Sprintf("%02d", step), l.Svc(), random.IntN(9)
			l.Time += time.Second
			switch story = append(story, fmt.Sprint(act)); {
			case act <= 1:
				if l.Do(setByTeam("TEAM", value, "--despite-freeze")).Err == nil {
					newest = value
				}
			case act <= 3:
				held[value] = act == 3
				applyRun(l, act == 2, withEnv("ADMIN", value))
			case act == 4 && svc.FrozenBecause == "":
				l.Must(freezeOf("a sale"))
			case act == 4:
				l.Must(thawOf(true))
			case svc.Running() != nil:
				l.Must(succeed(svc.Running().Id, 3))
			case l.Do(nextSettings(l)).Err == nil:
				l.Must(open(svc.Running().Id, 0))
				before, now := svc.Stable().Run.Env["ADMIN"], svc.Running().Release.Run.Env["ADMIN"]
				if now != before && (now < before || held[now] || svc.FrozenBecause != "") {
					t.Fatalf("seed %d, %v: the admin's %s replaces %s", seed, story, now, before)
				}
			}
			if svc.Stable().Run.Env["TEAM"] < team {
				t.Fatalf("seed %d, %v: hosts have gone back from the team's %s", seed, story, team)
			}
			team = svc.Stable().Run.Env["TEAM"]
		}
		if r := l.Svc().Running(); r != nil {
			l.Must(succeed(r.Id, 3))
		}
		l.Must(thawOf(true))
		if settled(l); l.Svc().Stable().Run.Env["TEAM"] != newest {
			t.Fatalf("seed %d, %v: the team's %s never arrives", seed, story, newest)
		}
		if shipped(l, "last"); !proto.Equal(l.Svc().Stable().Run, l.Svc().Spec.Run) {
			t.Fatalf("seed %d, %v: hosts have %v, and the file %v", seed, story, l.Svc().Stable().Run.Env, l.Svc().Spec.Run.Env)
		}
	}
}

func TestAVariableTakesNoFileThroughAFreezeThatAShipHasFailedToTake(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	l.Must(freezeOf("a sale"))
	applyRun(l, true, withEnv("ADMIN", "1"))
	id := l.Must(shipDespite(&api.StartRolloutRequest{Build: l.Publish("v2")})).Rollout
	l.Must(open(id, 0))
	rejected(l, setByTeam("FLAG", "on", "--despite-freeze"), "must not go out without it")
	l.Must(fail(id, api.Cause_CAUSE_STALLED))
	l.Must(setByTeam("FLAG", "on", "--despite-freeze"))
	l.Must(succeed(settingsOpened(l), 3))
	wantEnv(l, "FLAG:on")
}

func TestTakingBackAVariableThatIsRollingOutNeedsARollout(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(setByTeam("FLAG", "off"))
	shipped(l, "v1")
	l.Must(setByTeam("FLAG", "on"))
	id := settingsOpened(l)
	revision := l.Must(setByTeam("FLAG", "off")).SettingsRevision
	if again := l.Must(setByTeam("FLAG", "off")).SettingsRevision; revision == 0 || again != revision {
		t.Errorf("the answers are revisions %d and %d", revision, again)
	}
	l.Must(succeed(id, 3))
	settled(l)
	wantEnv(l, "FLAG:off")
}
