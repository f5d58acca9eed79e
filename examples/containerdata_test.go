package examples

import (
	"os"
	"path/filepath"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/fleetwave/fleetwave/internal/distribution/image/imagetest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func testContainerData(t *testing.T, fleet devtest.Fleet, debian v1.Image) {
	service := deployed{fleet: fleet, name: "ranker"}
	hosts, file := "hosts: {name: "+service.host().Name+"}", filepath.Join(t.TempDir(), "weights.yaml")
	replaceFile(t, file, "name: weights\nreaders: ranker\nrollout: {waves: [100], bake: 0s}\n"+hosts)
	fleet.Do(t, "apply", file)
	ship := func(version string) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "text"), []byte(version), 0o644); err != nil {
			t.Fatal(err)
		}
		fleet.Do(t, "ship", dir, "--service", "weights")
	}
	ship("first")
	applyRun(t, fleet, service.name, `{runtime: container, reads: {weights: {reload: SIGHUP, confirm: {command: cat /tmp/loaded}}}}`+"\n"+hosts)
	fleet.Do(t, "ship", "--service", service.name, "--image", imagetest.Save(t, withScript(t, debian, "root", `
		load() {
			sh -c 'echo >>$DATA_WEIGHTS/text' 2>/dev/null || echo "the $(cat $DATA_WEIGHTS/text) is read-only"
			readlink $DATA_WEIGHTS >/tmp/loaded
		}
		trap load HUP
		load
		while sleep 0.05; do echo "it has the $(cat $DATA_WEIGHTS/text), and sees $(ls $DATA_WEIGHTS/../*/text | wc -l) texts"; done`)))
	service.awaitLog(t, "the first is read-only")
	ship("second")
	service.awaitLog(t, "the second is read-only")
	service.awaitLog(t, "it has the second, and sees 2 texts") // by its name and by its id
}
