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

func TestAfterARollbackNoLinkLeadsToAnOlderFileThanItDid(t *testing.T) {
	good, bad, last, fetched := t.TempDir(), t.TempDir(), t.TempDir()+"/last", time.Now().Add(-time.Hour)
	outside := t.TempDir() + "/page"
	write := func(path string) error {
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, nil, 0o644), os.Chtimes(path, fetched, fetched))
	}
	shared := func(name string) error {
		return errors.Join(write(good+name), os.MkdirAll(filepath.Dir(bad+name), 0o755), os.Link(good+name, bad+name))
	}
	link := func(name, inGood, inBad string) error {
		return errors.Join(os.Symlink(inGood, good+name), os.Symlink(inBad, bad+name))
	}
	err := errors.Join(shared("/a"), shared("/b"), shared("/v1/page"), shared("/v2/page"), write(outside), os.Symlink(bad, last),
		link("/index", "a", "b"), link("/site", "v1", "v2"), link("/same", "b", "b"), link("/out", outside, "b"))
	if err != nil {
		t.Fatal(err)
	}
	retime(good, last)
	for path, touched := range map[string]bool{good + "/index": true, good + "/site/page": true, good + "/same": false, outside: false} {
		if info, err := os.Stat(path); err != nil || info.ModTime().After(fetched.Add(time.Second)) != touched {
			t.Errorf("%s: touched is not %v: %v", path, touched, err)
		}
	}
}
