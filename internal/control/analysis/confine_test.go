package analysis_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/analysis"
)

// The test runs itself again in a user namespace of its own, which may have no further namespaces.
func TestACommandThatCannotHaveNamespacesIsRefused(t *testing.T) {
	command := &api.Comparison{Name: "check", Command: []string{"true"}}
	if os.Getenv("WITHOUT_NAMESPACES") != "" {
		if err := analysis.CheckConfined(command); err == nil || !strings.Contains(err.Error(), "--trust-comparisons") {
			t.Errorf("a command gave %v", err)
		}
		if err := analysis.CheckConfined(&api.Comparison{Query: "up"}); err != nil {
			t.Errorf("a query gave %v", err)
		}
		return
	}
	if err := analysis.CheckConfined(command); err != nil {
		t.Fatal(err)
	}
	again := exec.Command("unshare", "--map-root-user", "sh", "-ec", `echo 0 > /proc/sys/user/max_pid_namespaces; exec "$@"`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), "WITHOUT_NAMESPACES=1")
	if output, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
