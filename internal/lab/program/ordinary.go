package program

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// This file has the program of an ordinary day. Each commit adds a file of its own to it, whose text is one of these.
const (
	Harmless     = "is harmless"
	Crashes      = "crashes"
	DoesNotBuild = "does not build"
	// Fixes is followed by the names of other files.
	Fixes = "fixes "
)

// A Recital is the program's answer to any request.
type Recital struct {
	Files []string
	Env   map[string]string
}

// readOrdinary returns the names of a folder's files, and the texts of those that no other fixes.
func readOrdinary(dir string) (names, unfixed []string, err error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.txt"))
	texts := map[string]string{}
	var fixed []string
	for _, path := range paths {
		text, failed := os.ReadFile(path)
		names, texts[filepath.Base(path)], err = append(names, filepath.Base(path)), string(text), errors.Join(err, failed)
		if others, isFix := strings.CutPrefix(string(text), Fixes); isFix {
			fixed = append(fixed, strings.Fields(others)...)
		}
	}
	for _, name := range names {
		if !slices.Contains(fixed, name) {
			unfixed = append(unfixed, texts[name])
		}
	}
	return names, unfixed, err
}

// BuildOrdinary is the build command.
func BuildOrdinary(source, out string) error {
	if _, unfixed, err := readOrdinary(source); err != nil || slices.Contains(unfixed, DoesNotBuild) {
		return errors.Join(errors.New("this commit does not compile"), err)
	}
	return os.CopyFS(out, os.DirFS(source))
}

// ServeOrdinary runs the build in the working folder. It crashes if a file says so, or if a variable begins with BadMark.
func ServeOrdinary() error {
	names, unfixed, err := readOrdinary(".")
	if err != nil || slices.Contains(unfixed, Crashes) {
		return errors.Join(ErrCrashed, err)
	}
	recital := Recital{Files: names, Env: map[string]string{}}
	for _, variable := range os.Environ() {
		name, value, _ := strings.Cut(variable, "=")
		if recital.Env[name] = value; strings.HasPrefix(value, BadMark) {
			return ErrCrashed
		}
	}
	return http.ListenAndServe("127.0.0.1:"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(recital)
	}))
}
