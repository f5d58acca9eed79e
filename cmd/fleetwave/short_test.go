package main

import (
	"path/filepath"
	"testing"
)

// shortScripts are the scripts that `make test` plays. Any other is left to `make test-all`, so a new script does not
// lengthen the first command that a newcomer runs.
var shortScripts = []string{
	"access", "blame-one-host", "canaries", "commits", "controllers", "dev", "keys", "logs", "mistakes", "paths",
	"python", "rebuild", "restore", "revert", "rollback-repeat", "settings", "ship", "steer", "unbar", "withdrawn-commit",
}

// scriptFiles returns the scripts to play.
func scriptFiles() (files []string) {
	if !testing.Short() {
		files, _ = filepath.Glob("testdata/*.txtar") // The pattern is valid.
		return files
	}
	for _, name := range shortScripts {
		files = append(files, "testdata/"+name+".txtar")
	}
	return files
}
