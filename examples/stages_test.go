package examples

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// stagedProgram stands in for the Go program, whose builds would make the test several times longer.
const stagedProgram = `#!/bin/sh
case "$FLEETWAVE_HOST" in BROKEN) exit 1;; esac
exec python3 -m http.server --bind 127.0.0.1 --directory . "$PORT"
`

func TestACommitGoesThroughThreeStagesAndABadOneLeavesThemAll(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	devtest.Need(t, "git", "python3")
	fleet := devtest.Start(t)
	hostIn := map[string]*api.Node{}
	for _, host := range fleet.Of(api.Role_ROLE_HOST) {
		hostIn[host.Region] = host
	}
	repository := filepath.Join(filepath.Dir(fleet.Dir), "repository")
	devtest.Run(t, "git", "init", "-b", "main", repository)
	merge := func(version, brokenOn string) string {
		writeFile(t, filepath.Join(repository, "hello"), strings.Replace(stagedProgram, "BROKEN", brokenOn, 1))
		writeFile(t, filepath.Join(repository, "healthz"), version)
		devtest.Run(t, "git", "-C", repository, "add", ".")
		devtest.Run(t, "git", "-C", repository, "-c", "user.name=Ann", "-c", "user.email=ann@example.com", "commit", "-m", version)
		return strings.TrimSpace(devtest.Run(t, "git", "-C", repository, "rev-parse", "HEAD"))
	}
	await := func(pattern string, look func() string) {
		t.Helper()
		for limit := time.Now().Add(3 * time.Minute); !regexp.MustCompile(pattern).MatchString(look()) && time.Now().Before(limit); {
			wait.Sleep(t.Context(), 200*time.Millisecond)
		}
		mustMatch(t, look(), pattern)
	}
	output := func(args ...string) func() string {
		return func() string {
			text, _ := fleet.Command(args...).CombinedOutput()
			return string(text)
		}
	}
	versions := func() (all string) {
		for _, region := range []string{"ap-south", "eu-west", "us-east"} {
			all += supervisortest.Get(portOn(hostIn[region], "8771"), "/healthz") + " "
		}
		return all
	}
	const atLastGate = `at the gate of stage everywhere, waiting for an approval`

	example, err := os.ReadFile("stages/service.yaml")
	if err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(t.TempDir(), "service.yaml")
	writeFile(t, file, regexp.MustCompile(`(?s)repository: .*output: hello`).ReplaceAllString(string(example),
		"repository: "+repository+"\n  build: mkdir -p out && install hello healthz out\n  output: out"))
	first := merge("v1", "none")
	mustMatch(t, fleet.Do(t, "plan", file), `Stage europe +1 host, in waves of \[1\]; after a soak of 2s`)
	fleet.Do(t, "apply", file)
	await(atLastGate, output("where", first))
	mustMatch(t, fleet.Do(t, "approve", "stages", "--reason", "it looks good"), `Approved build .* from stage europe`)
	fleet.Do(t, "where", first, "--wait", "3m")
	mustMatch(t, versions(), `^v1 v1 v1 $`)
	mustMatch(t, fleet.Do(t, "audit"), `admin +approved build .* for stage everywhere: it looks good`)

	// A newer build follows an older one as far as the gate. The last stage has both on its disks, and runs neither.
	bad := merge("v2", hostIn["us-east"].Name)
	await(atLastGate, output("where", bad))
	later := merge("v3", hostIn["us-east"].Name)
	await(atLastGate, output("where", later))
	mustMatch(t, fleet.Do(t, "where", later), `in first +live\n +in europe +live\n +in everywhere +at gate`)
	await(`Stage everywhere +1 host on .*(\n +at its gate .* waiting for an approval){2}`, output("status", "stages")) // A relay's copy lags.
	mustMatch(t, versions(), `^v3 v3 v1 $`)
	await(`"held_builds": *\[(\s*"\w+",?){3}\s*]`, output("hosts", "--json", "--label", "region=us-east"))

	// The older one fails in the last stage, which takes both out of the others.
	fleet.Do(t, "approve", "stages", "--commit", bad)
	await(`^v1 v1 v1 $`, versions)
	mustMatch(t, fleet.Do(t, "history", "stages"),
		`rolled back in stage everywhere.*\n(.*succeeded in stage \w+, then withdrawn by the verdict in stage everywhere\n){4}`)
	mustMatch(t, fleet.Do(t, "where", bad), `it is the culprit`)

	// So does an operator's rollback. So soon after the verdict, it has to name its rollout.
	fix := merge("v4", "none")
	fleet.Do(t, "thaw", "stages")
	await(atLastGate, output("where", fix))
	mustMatch(t, versions(), `^v4 v4 v1 $`)
	refusal := output("rollback", "stages", "--stage", "europe")()
	mustMatch(t, refusal, `refused: .* --rollout \w+`)
	rollout := regexp.MustCompile(`--rollout (\w+)`).FindStringSubmatch(refusal)[1]
	mustMatch(t, fleet.Do(t, "rollback", "stages", "--stage", "europe", "--rollout", rollout), `in stage europe(?s:.*)out of every stage`)
	await(`^v1 v1 v1 $`, versions)
}
