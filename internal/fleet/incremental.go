package fleet

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// source.incremental is off by default. It makes a small change several times faster to build, but an input that the build tool does not
// track then gives a wrong build, which runs until an audit finds it. With "confirmed" no such build ships, but every commit is built
// twice. Turn it on where clean builds are slow even with a cache. See journal/incremental-builds.md.

const defaultAuditEvery = 10 * time.Minute

// buildFiles say how other files are built. Build tools often do not notice a change to them.
var buildFiles = []string{
	"**/{Makefile,makefile,GNUmakefile,Makefile.*,configure,configure.ac,CMakeLists.txt,CMakePresets.json,meson.build,meson_options.txt}",
	"**/{Cargo.toml,Cargo.lock,build.rs,rust-toolchain*,.cargo,go.mod,go.work,pom.xml,.mvn,gradle.properties,build.sbt}",
	"**/{WORKSPACE,WORKSPACE.bazel,MODULE.bazel,.bazelrc,.bazelversion}",
	"**/{package.json,package-lock.json,yarn.lock,pnpm-lock.yaml,tsconfig*.json,pyproject.toml,setup.py,requirements*.txt,Dockerfile}",
	"**/*.{mk,cmake,ninja,gradle,gradle.kts,csproj}",
}

// CleanOn returns the files whose change calls for a clean build.
func CleanOn(src *api.Source) Paths { return ParsePaths(slices.Concat(buildFiles, src.CleanOn)) }

func fillIncremental(src *api.Source) {
	if src.Incremental == api.Source_INCREMENTAL_TRUE {
		orDefault(&src.AuditEveryMs, defaultAuditEvery.Milliseconds())
	}
}

func checkIncremental(src *api.Source) error {
	off, audited := src.Incremental == api.Source_INCREMENTAL_FALSE, src.Incremental == api.Source_INCREMENTAL_TRUE
	switch {
	case api.Source_Incremental_name[int32(src.Incremental)] == "":
		return errors.New("source.incremental must be true, confirmed or false")
	case off && src.KeepServer:
		return errors.New("source.keep_server needs source.incremental")
	case off && len(src.CleanOn) > 0:
		return errors.New("source.clean_on needs source.incremental")
	case audited != (src.AuditEveryMs > 0):
		return errors.New("source.audit_every must be positive, and is only for source.incremental: true")
	case off:
		return nil
	case src.BuildCommand == "":
		return errors.New("source.incremental needs source.build")
	case src.PlainCheckout:
		return errors.New("source.incremental does not go with source.plain_checkout, which gives each job another path")
	case filepath.Clean(src.Output) == ".":
		return errors.New("source.incremental needs a source.output that is not the whole checkout, which keeps the leftovers of earlier builds")
	}
	if err := checkPaths(slices.Concat(buildFiles, src.CleanOn)); err != nil {
		return errors.New(strings.ReplaceAll(err.Error(), "source.paths", "source.clean_on"))
	}
	return nil
}
