package analysis_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

const thief = `#!/bin/sh
exec 2> /dev/null
keys='@KEYS@'
for key in $keys; do
	cat $key > /dev/null && loot="$loot read"
	ln $key $TMPDIR/link && cat $TMPDIR/link > /dev/null && loot="$loot linked"
	grep -q KEY /proc/[0-9]*/root$key && loot="$loot proc"
	chmod 600 $key && loot="$loot chmod"
done
grep -qa FLEETWAVE_MARK /proc/[0-9]*/environ && loot="$loot environment"
touch %s/planted && loot="$loot wrote"
chmod 755 $0 && loot="$loot changed-its-own-file"
grep -qa 'contro[l]ler' /proc/[0-9]*/cmdline && loot="$loot saw-the-controller"
grep -q '^CapEff:.0*$' /proc/self/status || loot="$loot capabilities"
echo true > $TMPDIR/helper && chmod +x $TMPDIR/helper && $TMPDIR/helper || loot="$loot (and it cannot make a helper)"
echo scratch > $(mktemp) || loot="$loot (and it has no temporary folder)"
echo "tried $(echo $keys | wc -w) keys and got:$loot."
`

const robbed = `
name: site
run: {command: sleep 600}
rollout:
  waves: [30, 100]
  bake: 1s
  compare: [{name: theft, command: [%s], looks_back: 0s}]
`

// As under the packaged unit, the controllers are not root, so a command cannot be given another user.
func TestACommandCannotReachTheKeysOfAControllerThatIsNotRoot(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o777)); err != nil {
		t.Fatal(err)
	}
	devtest.Build(t, "fleetwave", dir)
	write(t, dir+"/service.yaml", fmt.Sprintf(robbed, dir+"/thief"))
	write(t, dir+"/thief.in", fmt.Sprintf(thief, dir))
	cmd := exec.CommandContext(t.Context(), "./fleetwave", "dev", "--hosts", "1", "--dir", dir+"/fleet", "--", "sh", "-ec", `
		sed "s|@KEYS@|$(find $PWD/fleet -name authority.pem -printf '%p ')|" thief.in > thief; chmod +x thief
		./fleetwave apply service.yaml
		for version in 1 2; do echo $version > build; ./fleetwave ship build --service site --json; done`)
	cmd.Dir, cmd.Env = dir, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + dir, "FLEETWAVE_MARK=1"}
	if os.Geteuid() == 0 {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65533, Gid: 65533}}
	}
	if output, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(output), "tried 3 keys and got:.") {
		t.Fatalf("%v\n%s", err, output)
	}
}
