package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAfterARollbackNoChangedFileIsOlderThanTheOneItReplaces(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	good, bad, fetched := r.build, t.TempDir(), time.Now().Add(-time.Hour)
	write := func(build, name string, at time.Time) error {
		return errors.Join(os.WriteFile(filepath.Join(build, name), nil, 0o644), os.Chtimes(filepath.Join(build, name), at, at))
	}
	badFetched := fetched.Add(time.Minute)
	err := errors.Join(write(good, "page", fetched), write(good, "dropped", fetched), write(good, "shared", fetched),
		write(bad, "page", badFetched), os.Link(good+"/shared", bad+"/shared"))
	if err != nil {
		t.Fatal(err)
	}
	for _, r.build = range []string{good, bad, good} {
		r.serve([]string{"sleep", "300"})
	}
	for path, touched := range map[string]bool{good + "/page": true, good + "/dropped": true, good + "/shared": false, bad + "/page": false} {
		if info, err := os.Stat(path); err != nil || info.ModTime().After(badFetched.Add(time.Second)) != touched {
			t.Errorf("%s: touched is not %v: %v", path, touched, err)
		}
	}
}
