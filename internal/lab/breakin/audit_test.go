package breakin

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// With publish, a deployer chooses the bytes that every host of a service runs.
func TestWhoeverPublishesABuildIsInTheAuditRecord(t *testing.T) {
	f := newTarget(t)
	repository, commit := newRepository(t)
	must(f.admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: &api.Service{
		Name: service, Run: &api.Run{Command: []string{"./run"}}, Source: &api.Source{Repository: repository},
		Policy: &api.Policy{WavesPercent: []float64{100}},
	}}))(t)
	f.Do(t, "publish", repository+"/.git/HEAD", "--service", service, "--commit", commit)
	if audit := f.Do(t, "audit"); !strings.Contains(audit, "published build") || !strings.Contains(audit, commit[:7]) {
		t.Errorf("the audit record is:\n%s", audit)
	}
	if where, _ := f.Command("where", commit).Output(); !strings.Contains(string(where), "by admin") {
		t.Errorf("`where` does not say who published it:\n%s", where)
	}
}

// Every call is a read, or is made here and must leave a line under its caller's name, or has a reason why not.
func TestEveryCallThatChangesAnythingIsInTheAuditRecord(t *testing.T) {
	f, dir := newTarget(t), t.TempDir()
	file := func(name, text string) string {
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o755))(t)
		return filepath.Join(dir, name)
	}
	repository, commit := newRepository(t)
	run, build := "\nrun: {command: ./run, user: "+devtest.Me(t)+"}\n", file("run", "#!/bin/sh\nexec sleep 600\n")
	f.Do(t, "apply", file("built.yaml", "name: built"+run+"rollout: {waves: [100], bake: 0s}\nsource: {repository: "+repository+"}"))
	f.Do(t, "apply", file("slow.yaml", "name: slow"+run+"rollout: {waves: [100], bake: 10m}"))
	staged := file("staged.yaml", "name: staged"+run+"rollout: {waves: [100], bake: 0s}\nstages: [{name: first, hosts: {region: eu-west}}, {name: rest, approval: true}]")

	made := map[string]bool{}
	recorded := func(call, sentence string, args ...string) {
		t.Helper()
		if len(args) > 0 {
			f.Do(t, args...)
		}
		if audit := f.Do(t, "audit", "--limit", "1000"); !regexp.MustCompile(sentence).MatchString(audit) {
			t.Errorf("after %s the audit record lacks %q:\n%s", call, sentence, audit)
		}
		made[call] = true
	}
	recorded("ApplyService", "admin .*staged", "apply", staged)
	recorded("RegisterBuild", "admin .*register.*staged", "ship", build, "--service", "staged")
	recorded("Approve", "admin +approved", "approve", "staged")
	recorded("StartRollout", "admin +started.*slow", "ship", build, "--service", "slow", "--detach")
	recorded("Steer", "admin +paused", "pause", "slow")
	recorded("Rollback", "admin .*too slow", "rollback", "slow", "--reason", "too slow")
	barred := must(f.admin.GetService(t.Context(), &api.GetServiceRequest{Service: "slow"}))(t).Barred[0].Build
	recorded("LiftBar", "admin .*not its fault", "unbar", "slow", barred, "--reason", "not its fault")
	recorded("DeleteService", "admin +deleted.*slow", "delete", "slow", "--reason", "done")
	recorded("Publish", "admin .*"+commit[:7], "publish", "--failed", "no compiler", "--service", "built", "--commit", commit)
	recorded("HoldCommit", "admin .*it is slow", "hold", commit, "--reason", "it is slow")
	recorded("FreeCommit", "admin +freed", "free", commit)
	recorded("Rebuild", "admin .*built again", "rebuild", commit)
	devtest.Run(t, "git", "-C", repository, "-c", "user.name=Ann", "-c", "user.email=ann@example.com", "commit", "-q", "--amend", "--allow-empty", "-m", "Other")
	amended := strings.TrimSpace(devtest.Run(t, "git", "-C", repository, "rev-parse", "HEAD"))
	waittest.Poller(100*time.Millisecond, time.Minute)(t, "the rewritten tip", func() bool {
		built, _ := f.admin.GetService(t.Context(), &api.GetServiceRequest{Service: "built"})
		return len(built.GetWaitingTips()) > 0
	})
	recorded("AcceptTip", "admin +accepted "+amended[:7], "accept", amended)
	pinned := f.Of(host)[0].Name
	f.Do(t, "ship", build, "--service", service)
	waittest.Poller(100*time.Millisecond, time.Minute)(t, "the new controllers to agree on their version", func() bool {
		return f.Command("pin", service, pinned, "--reason", "to profile it").Run() == nil
	})
	recorded("Pin", "admin +pinned .*"+pinned)
	recorded("Unpin", "admin +unpinned", "unpin", service)
	recorded("Restart", "admin +ordered a restart", "restart", service)
	recorded("Freeze", "admin +froze", "freeze", service, "--reason", "holiday")
	recorded("Thaw", "admin +thawed", "thaw", service)
	recorded("FreezeFleet", "admin +froze the fleet", "freeze", "--fleet", "--reason", "holiday")
	recorded("ThawFleet", "admin +ended the freeze of the fleet", "thaw", "--fleet")
	recorded("SetVariables", "admin +set the variables.*MODE=safe", "set", "built", "MODE=safe", "--detach")
	must(f.admin.SetSecret(t.Context(), &api.SetSecretRequest{Service: service, Name: "db", Value: []byte("hunter2")}))(t)
	recorded("SetSecret", "admin +set .*db")
	recorded("DeleteSecret", "admin +deleted .*db", "secret", "delete", service, "db")
	f.steal(view)
	recorded("CreateToken", "admin +created a view token")
	recorded("Enrol", "view +enrolled")
	recorded("RevokeTokens", "admin +revoked every token", "token", "revoke")
	f.setAccess(nil)
	recorded("SetAccess", "admin .*(access|sign in)")
	recorded("SetLimits", "admin +limited", "limits", "set", "--wan", "1000")
	recorded("FinishUpgrade", "admin +finished the upgrade", "upgrade", "--finish")
	recorded("Backup", "admin +took a backup", "backup", filepath.Join(dir, "backup"))
	leaver := f.Of(host)[0].Name
	recorded("ChangeNode", "admin .*"+leaver, "hosts", "allow-leave", leaver)
	devtest.Run(t, f.Program, "leave", "--identity", f.IdentityDir(leaver))
	recorded("Leave", leaver+" +left")
	recorded("ChangeController", "admin +added controller", "controllers", "add", "new=r=127.0.0.1:1",
		"--from", f.IdentityDir(f.Of(controller)[0].Name), "--dir", filepath.Join(dir, "new"))
	recorded("SetRecoveryKey", "admin +set the recovery key", "keys", "recovery", filepath.Join(dir, "recovery.key"))
	recorded("HandOver", "admin +told the leader to hand over", "controllers", "hand-over")
	recorded("RotateKeys", "admin +rotated", "keys", "rotate")

	others := map[string]string{
		"RetireKeys": "it has to wait for every node, and the script keys reads its record",
		"Restore":    "it needs a lost majority, and the script restore reads its record",
		"Overrule":   "it needs a lost majority, and the script founded-by-mistake-and-rebooted reads its record",
		"Keep":       "it follows a restore, and the script restore-keeps reads its record",
		"Introduce":  "it follows a restore, and the script restore-recovers-a-host reads its record",
		"Hotfix":     "it needs a branch that has shipped, and the script hotfix reads its record",
		"Try":        "it needs a branch that has shipped, and the script try reads its record",
		"Resolve":    "it needs a run that has failed, and the script once reads its record",
		"Record":     "it is how a restore and an overrule are recorded",
		"SignIn":     "it changes nothing, and is in the leader's log",
		"Renew":      "it can change only the caller's own address",
	}
	services := api.File_control_proto.Services()
	for i := range services.Len() {
		if services.Get(i).Name() == "Building" {
			continue // Builders give no orders. Each commit has the record of what they have done with it.
		}
		for j := range services.Get(i).Methods().Len() {
			call := string(services.Get(i).Methods().Get(j).Name())
			if isRead := regexp.MustCompile("^(Get|List|Watch|Describe|Fetch|Find|Preview)").MatchString(call); !isRead && !made[call] && others[call] == "" {
				t.Errorf("nothing shows that %s is in the audit record", call)
			}
		}
	}
}

func newRepository(t *testing.T) (dir, commit string) {
	dir = t.TempDir()
	devtest.Run(t, "git", "init", "-q", "-b", "main", dir)
	devtest.Run(t, "git", "-C", dir, "-c", "user.name=Ann", "-c", "user.email=ann@example.com", "commit", "-q", "--allow-empty", "-m", "Work")
	return dir, strings.TrimSpace(devtest.Run(t, "git", "-C", dir, "rev-parse", "HEAD"))
}

func TestNobodyCanTakeTheNameUnderWhichFleetwaveIsRecorded(t *testing.T) {
	f := newTarget(t)
	if _, err := client.Enrol(t.Context(), "", f.token(deploy, ""), &api.Node{Name: "train"}); err == nil {
		t.Error("a deployer is called train")
	}
}

func TestDoctorNamesABuilderThatRunsCommitsAsItself(t *testing.T) {
	f := newTarget(t)
	f.eventually("doctor to name the builder", func() bool {
		report, _ := f.Command("doctor").Output()
		return strings.Contains(string(report), "builds run as the builder")
	})
}
