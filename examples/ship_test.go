package examples

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

var uploaded = regexp.MustCompile(`Uploaded ([\d.]+) (k|M|)B of`)

func TestShipWithABaseUploadsOnlyTheDifferences(t *testing.T) {
	t.Parallel()
	fleet := devtest.Start(t)
	applyRun(t, fleet, "model", `{command: [sleep, "600"]}`)
	model := make([]byte, 8<<20)
	rand.NewChaCha8([32]byte{}).Read(model)
	// Inserting bytes at the start moves all others, so that no two builds have a chunk in common.
	build := func(prefix string) string {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "model"), slices.Concat([]byte(prefix), model), 0o644); err != nil {
			t.Fatal(err)
		}
		return dir
	}
	shareUploaded := func(args ...string) float64 {
		output := fleet.Do(t, append([]string{"ship", "--service", "model"}, args...)...)
		sent := uploaded.FindStringSubmatch(output)
		if sent == nil {
			t.Fatalf("ship did not say how much it uploaded:\n%s", output)
		}
		return must(strconv.ParseFloat(sent[1], 64)) * map[string]float64{"": 1, "k": 1e3, "M": 1e6}[sent[2]] / float64(len(model))
	}

	first := build("one")
	if share := shareUploaded(first); share < 0.9 {
		t.Fatalf("the first ship uploaded only %.3f of the build", share)
	}
	if share := shareUploaded(build("the second"), "--base", first); share > 0.02 {
		t.Errorf("with a base, ship uploaded %.3f of the build", share)
	}
}
