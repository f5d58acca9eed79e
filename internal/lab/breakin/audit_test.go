package breakin

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// With publish, a deployer chooses the bytes that every host of a service runs.
func TestWhoeverPublishesABuildIsInTheAuditRecord(t *testing.T) {
	f, repository := newTarget(t), t.TempDir()
	devtest.Run(t, "git", "init", "-q", "-b", "main", repository)
	devtest.Run(t, "git", "-C", repository, "-c", "user.name=Ann", "-c", "user.email=ann@example.com", "commit", "-q", "--allow-empty", "-m", "Work")
	commit := strings.TrimSpace(devtest.Run(t, "git", "-C", repository, "rev-parse", "HEAD"))
	must(f.admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: &api.Service{
		Name: service, Run: &api.Run{Command: []string{"./run"}}, Source: &api.Source{Repository: repository},
	}}))(t)
	f.Do(t, "publish", repository+"/.git/HEAD", "--service", service, "--commit", commit)
	if audit := f.Do(t, "audit"); !strings.Contains(audit, "published build") || !strings.Contains(audit, commit[:7]) {
		t.Errorf("the audit record is:\n%s", audit)
	}
	if where, _ := f.Command("where", commit).Output(); !strings.Contains(string(where), "by admin") {
		t.Errorf("`where` does not say who published it:\n%s", where)
	}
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
