package deploy

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/agent"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

const scriptTimeout = 3 * time.Minute

func commandsOf(t *testing.T, document string) (script string) {
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(read(t, document), -1) {
		script += block[1]
	}
	return script
}

// runScript runs a script in an empty folder. Every command must succeed.
func runScript(t *testing.T, script, program string, env ...string) string {
	dir := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	bash := exec.CommandContext(ctx, "bash", "-euxo", "pipefail", "-c", script)
	bash.Dir, bash.WaitDelay, bash.SysProcAttr = dir, time.Second, &syscall.SysProcAttr{Setpgid: true}
	bash.Env = append(env, "HOME="+dir, "PATH="+filepath.Dir(program)+":"+os.Getenv("PATH"))
	output, err := bash.CombinedOutput()
	if err != nil {
		_ = syscall.Kill(-bash.Process.Pid, syscall.SIGKILL)
		t.Errorf("%v\n%s", err, output)
		hosts, _ := filepath.Glob(dir + "/data/web*")
		for _, host := range hosts {
			supervisortest.Eventually(t, "the programs stop", func() bool { return agent.StopPrograms(host) == nil })
		}
		t.FailNow()
	}
	return string(output)
}

func TestTheGuideWordForWord(t *testing.T) {
	t.Parallel()
	devtest.Need(t, "/usr/sbin/nginx", "wrk", "curl", "git")
	program := devtest.Build(t, "fleetwave", t.TempDir())
	address := supervisortest.Address()
	output := runScript(t, commandsOf(t, "../docs/GUIDE.md"), program, "NET="+address[:strings.LastIndex(address, ".")])

	served := regexp.MustCompile(`[1-9]\d* requests in .*`).FindString(output)
	if served == "" || regexp.MustCompile(`Socket errors|Non-2xx`).MatchString(output) ||
		!strings.Contains(output, "\nship exited with 3\n") {
		t.Fatal(output)
	}
	t.Log(served)
}

func TestTheWalkThroughWordForWord(t *testing.T) {
	t.Parallel()
	devtest.Long(t)
	devtest.Need(t, "git", "python3", "curl")
	program := devtest.Build(t, "fleetwave", t.TempDir())
	// For its first second, which no reader is quick enough to meet, a fleet refuses what only upgraded controllers know.
	const awaitMigrations = "until fleetwave freeze --fleet -m new; do sleep 0.2; done; fleetwave thaw --fleet\n"
	output := runScript(t, `fleetwave dev -- bash -euxo pipefail -c "$STEPS"`, program, "STEPS="+awaitMigrations+commandsOf(t, "../docs/WALKTHROUGH.md"))
	for _, promised := range []string{`Hosts +6`, `Canaries +3 more`, `Tryout .* passed on `} {
		if !regexp.MustCompile("(?m)^" + promised).MatchString(output) {
			t.Errorf("nothing matches %s in\n%s", promised, output)
		}
	}
}

func TestTheAPIExamplesAndTheCIRecipe(t *testing.T) {
	t.Parallel()
	devtest.Need(t, "curl", "jq")
	fleet := devtest.Start(t)
	env := []string{"FLEETWAVE_IDENTITY=" + fleet.Admin(), "CONTROLLER=" + fleet.Of(api.Role_ROLE_CONTROLLER)[0].Address}
	runScript(t, commandsOf(t, "../docs/API.md"), fleet.Program, env...)

	recipe, _ := filepath.Abs("ci-ship.sh")
	runScript(t, `
		fleetwave login ci --identity ci --token "$(fleetwave token create --role deploy --name ci)"
		export FLEETWAVE_CREDENTIALS=$(tar -C ci -cz . | base64 -w0)
		echo from CI >out
		"$RECIPE" out nap 1
		"$RECIPE" out nap 1
		test $(fleetwave history nap --json | jq '[.rollouts[] | select(.ordered_by == "ci")] | length') = 1
		"$RECIPE" out nope 2 || code=$?
		test $code = 4`, fleet.Program, append(env, "RECIPE="+recipe)...)
}

func TestEveryAlertHasItsPage(t *testing.T) {
	runbook := strings.ToLower(read(t, "../docs/RUNBOOK.md"))
	for _, link := range regexp.MustCompile(`RUNBOOK.md#(\S+)`).FindAllStringSubmatch(read(t, "alerts.yml"), -1) {
		if !strings.Contains(runbook, "## "+strings.ReplaceAll(link[1], "-", " ")+"\n") {
			t.Errorf("there is no %s", link[0])
		}
	}
}
