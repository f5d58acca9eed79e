package migrate

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestALogOnAnotherDiskIsLeftAsItIs(t *testing.T) {
	tool := buildTool(t)
	dir, controllers := unpack(t, fixtures()[1])
	data := controllers[0]
	must(0, os.Rename(data+"/raft", dir+"/disk"))
	must(0, os.Symlink(dir+"/disk", data+"/raft"))
	if output, err := exec.Command(tool, data).CombinedOutput(); err == nil || !strings.Contains(string(output), "nothing has been changed") {
		t.Errorf("%v: %s", err, output)
	}
	if _, err := os.Stat(data + "/format-3"); err == nil {
		t.Error("the earlier version can no longer run on the folder")
	}
}
