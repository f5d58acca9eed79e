package builder

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

func anyOutput(*artifact.Source) error { return nil }

func TestAVirtualenvWorksAfterItHasBeenMoved(t *testing.T) {
	t.Parallel()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	out, moved := filepath.Join(dir, "out"), filepath.Join(t.TempDir(), "moved")
	bin := filepath.Join(out, "venv/bin")
	err = errors.Join(
		os.MkdirAll(bin, 0o755),
		os.WriteFile(out+"/venv/pyvenv.cfg", nil, 0o644),
		os.Symlink("/bin/echo", bin+"/python3"), // It stands in for the system's Python.
		os.Symlink(bin+"/short", out+"/link"),
		os.WriteFile(bin+"/short", []byte("#!"+bin+"/python3 -u\n"), 0o755),
		os.WriteFile(bin+"/long", []byte("#!/bin/sh\n'''exec' "+bin+"/python3 \"$0\" \"$@\"\n' '''\n"), 0o755),
		os.WriteFile(bin+"/activate", []byte(`VIRTUAL_ENV="`+out+`/venv"`+"\n"), 0o644))
	if err != nil {
		t.Fatal(err)
	}
	source, err := checkout{dir: dir}.cut("out", anyOutput)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := source.ReadChunk(0, nil); err != nil {
		t.Errorf("the build does not match its files: %v", err)
	}
	if err := os.Rename(out, moved); err != nil {
		t.Fatal(err)
	}

	script := exec.Command("sh", "-ec", `./link a; venv/bin/long b; . venv/bin/activate; test "$VIRTUAL_ENV" = "$PWD/venv"`)
	script.Dir = moved
	if output, err := script.CombinedOutput(); err != nil || string(output) != "-u ./link a\nvenv/bin/long b\n" {
		t.Errorf("got %q and the error %v", output, err)
	}
}

func TestHostsGetWhatWasBuiltAndVerified(t *testing.T) {
	const virtualenv = `mkdir -p out/bin out/site-packages; touch out/pyvenv.cfg; echo VIRTUAL_ENV=$PWD/out >out/bin/activate; `
	w := newWorld(t)
	b, commit := w.builder(Config{}), w.commit("any")
	for _, c := range []struct{ build, verify, want string }{
		{`mkdir out assets; ln -s $PWD/out/../assets out/assets`, "", "the link assets leads to"},
		{virtualenv + `echo $PWD/src >out/site-packages/shop.pth`, "", "shop.pth names the builder's checkout"},
		{`mkdir out; echo a >out/a; echo old >out/state`, `echo new >out/new; mv out/new out/state`, "source.verify has changed state"},
		{virtualenv + `cp out/bin/activate built`, `cmp out/bin/activate built; rm out/pyvenv.cfg`, "source.verify has changed pyvenv.cfg"},
	} {
		w.service.Source.BuildCommand, w.service.Source.VerifyCommand = c.build, c.verify
		if got := w.outcome(b, commit); !strings.HasPrefix(got, "blamed: ") || !strings.Contains(got, c.want) {
			t.Errorf("%q gave %q, want %q", c.build, got, c.want)
		}
	}
}

func TestPythonMeansTheSameAfterAMove(t *testing.T) {
	t.Parallel()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	sh := func(script string) string {
		cmd := exec.Command("sh", "-ec", script)
		cmd.Dir = dir
		output, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return string(output)
	}
	sh(`python3 -m venv --without-pip out/venv
		mkdir out/lib; echo 'price = 10' >out/lib/shop.py
		echo $PWD/out/lib >$(echo out/venv/lib/*/site-packages)/shop.pth
		printf '#!%s\n# coding: latin-1\n"Usage"\nfrom __future__ import annotations\nprint(__doc__, ord("\351"))\n' $PWD/out/venv/bin/python >out/venv/bin/report
		chmod +x out/venv/bin/report`)
	verify := func(*artifact.Source) error {
		sh(`grep -q "^#!$PWD" out/venv/bin/report; mkdir -p out/left/behind`)
		return nil
	}
	if _, err := (checkout{dir: dir}).cut("out", verify); err != nil {
		t.Fatal(err)
	}
	if got := sh(`mv out moved; test ! -e moved/left; cd moved/venv; . bin/activate; report; python -c 'import shop; print(shop.price)'`); got != "Usage 233\n10\n" {
		t.Errorf("it printed %q", got)
	}
}
