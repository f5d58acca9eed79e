package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/support/filelock"
	"github.com/fleetwave/fleetwave/internal/support/realpath"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	identityEnv = "FLEETWAVE_IDENTITY"
	tokenEnv    = "FLEETWAVE_TOKEN"
)

// contexts are names for folders of credentials, one of which is current.
type contexts struct {
	Current string            `json:"current"`
	Folders map[string]string `json:"folders"`
	path    string
}

func loadContexts() (*contexts, error) {
	config, err := os.UserConfigDir()
	if err != nil {
		return nil, fmt.Errorf("finding the saved contexts: %w: use --identity", err)
	}
	c := &contexts{path: filepath.Join(config, "fleetwave", "contexts.json")}
	text, err := os.ReadFile(c.path)
	if err == nil {
		err = json.Unmarshal(text, c)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading %s: %w", c.path, err)
	}
	if c.Folders == nil {
		c.Folders = map[string]string{}
	}
	return c, nil
}

// changeContexts edits the saved contexts under a lock, since jobs that share a home may do so at the same time.
func changeContexts(edit func(*contexts) error) (*contexts, error) {
	c, err := loadContexts()
	if err == nil {
		err = atomicfile.MkdirAll(filepath.Dir(c.path), 0o700)
	}
	if err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(c.path+".lock", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := filelock.Lock(lock); err != nil {
		return nil, err
	}
	if c, err = loadContexts(); err == nil {
		err = edit(c)
	}
	if err != nil {
		return nil, err
	}
	text, _ := json.MarshalIndent(c, "", "  ") // It has only strings.
	return c, atomicfile.WriteFile(c.path, append(text, '\n'), 0o600)
}

// makeCurrent saves a context, and makes it the current one.
func makeCurrent(name, dir string) error {
	_, err := changeContexts(func(c *contexts) error {
		c.Current, c.Folders[name] = name, dir
		return nil
	})
	return err
}

func (c *contexts) folder(name string) (string, error) {
	if dir, ok := c.Folders[name]; ok {
		return dir, nil
	}
	return "", fmt.Errorf("there is no context %q: see `fleetwave context list`", name)
}

// findIdentity returns the folder of credentials. It tries --identity, --context, the environment and the current
// context, in that order.
func (a *app) findIdentity() (string, error) {
	if dir, err := a.namedFolder(); dir != "" || err != nil {
		return dir, err
	}
	saved, err := loadContexts()
	if err != nil {
		return "", err
	}
	if name := cmp.Or(a.contextName, saved.Current); name != "" {
		return saved.folder(name)
	}
	return "", errors.New(
		"no credentials: give --identity FOLDER, set $" + identityEnv + ", or run `fleetwave login`")
}

// namedFolder returns the folder of credentials that --identity or the environment names. It is empty if a context is to be used.
func (a *app) namedFolder() (string, error) {
	dir, isSet := os.LookupEnv(identityEnv)
	switch {
	case a.identityDir != "" || a.contextName != "":
		return a.identityDir, nil
	case isSet && isBlank(dir):
		return "", usageError("$%s is empty: name a folder, or unset it to use the current context", identityEnv)
	}
	return dir, nil
}

func completeContexts(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	saved, err := loadContexts()
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	return slices.Sorted(maps.Keys(saved.Folders)), cobra.ShellCompDirectiveNoFileComp
}

func (a *app) contextCommand() *cobra.Command {
	change := func(use, short string, edit func(saved *contexts, args []string) error) *cobra.Command {
		return command(use, short, func(_ context.Context, args []string) error {
			saved, err := changeContexts(func(saved *contexts) error { return edit(saved, args) })
			if err != nil {
				return err
			}
			return a.showContexts(saved)
		})
	}
	add := change("add NAME FOLDER", "Name a folder of credentials, and make it current",
		func(saved *contexts, args []string) error {
			dir, err := realpath.Abs(args[1])
			if err == nil {
				_, err = identity.Load(dir)
			}
			saved.Current, saved.Folders[args[0]] = args[0], dir
			return err
		})
	use := change("use NAME", "Make a context current", func(saved *contexts, args []string) error {
		_, err := saved.folder(args[0])
		saved.Current = args[0]
		return err
	})
	remove := change("remove NAME", "Forget a context, but keep its folder", func(saved *contexts, args []string) error {
		_, err := saved.folder(args[0])
		delete(saved.Folders, args[0])
		if saved.Current == args[0] {
			saved.Current = ""
		}
		return err
	})
	use.ValidArgsFunction, remove.ValidArgsFunction = completeContexts, completeContexts
	list := command("list", "List the contexts", func(context.Context, []string) error {
		saved, err := loadContexts()
		if err != nil {
			return err
		}
		return a.showContexts(saved)
	})
	return parent("context", "Save credentials under names, and choose among them", list, add, use, remove)
}

func (a *app) showContexts(saved *contexts) error {
	t := newTable("CURRENT", "NAME", "FOLDER")
	for _, name := range slices.Sorted(maps.Keys(saved.Folders)) {
		mark := ""
		if name == saved.Current {
			mark = "*"
		}
		t.add(mark, name, saved.Folders[name])
	}
	return a.showf(saved, "%s", t)
}
