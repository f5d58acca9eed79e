package fleet

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestWhichVersionsBelongToASeries(t *testing.T) {
	for version, want := range map[string]bool{
		"0.5.0": true, "v0.5.3": true, "0.5.0-dev": true, "0.5.0~dev.20270110060000.g046812aa": true, "0.10.0": true, "1.0.0": true,
		"0.4.0": false, "0.4.9": false, "(devel)": false, "": false, "v0.0.0-20270103155359-046812aa0000": false,
	} {
		if IsOfSeries(version, "0.5") != want {
			t.Errorf("%q: want %v", version, want)
		}
	}
}

func TestTheSeriesIsNotBehindARelease(t *testing.T) {
	released, _ := filepath.Glob("../../api/released/*.binpb")
	for _, path := range released {
		if version := strings.TrimSuffix(filepath.Base(path), ".binpb"); IsNewer(version, ReleaseSeries+".999") {
			t.Errorf("%s has been released, so ReleaseSeries must be raised", version)
		}
	}
	if len(released) == 0 {
		t.Error("no release was found")
	}
}
