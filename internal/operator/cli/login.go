package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/oidc"
)

const (
	fleetEnv   = "FLEETWAVE_FLEET"
	idTokenEnv = "FLEETWAVE_ID_TOKEN"
)

// A login is the options of `fleetwave login`.
type login struct {
	*app
	token, region                string // for a key file
	fleet, provider, idTokenFile string // for a session
	device                       bool
}

func (a *app) loginCommand() *cobra.Command {
	l := &login{app: a}
	c := command("login [NAME]", "Sign in through an identity provider or, given a NAME, join with a token from an admin", l.run)
	c.Flags().StringVar(&l.token, "token", "", "the `token` (or $"+tokenEnv+")")
	c.Flags().StringVar(&l.region, "region", "", "with a token: the `region` whose servers to ask first")
	c.Flags().StringVar(&l.fleet, "fleet", "", "the fleet's `address`, from \"fleetwave access\" (or $"+fleetEnv+"); needed only the first time")
	c.Flags().StringVar(&l.provider, "provider", "", "the `name` of the identity provider, if the fleet has several for people")
	c.Flags().BoolVar(&l.device, "device", false, "show a code to enter on another device, and open no browser")
	c.Flags().StringVar(&l.idTokenFile, "id-token-file", "", "for a CI job: the `file` with its ID token (or set $"+idTokenEnv+")")
	return c
}

func (l *login) run(ctx context.Context, args []string) error {
	dir, remember, err := l.chooseFolder()
	if err != nil {
		return err
	}
	// Only a session may be replaced. An earlier try with a token may have left a key, which the next one uses again.
	old, _ := identity.Load(dir)
	has := func(file string) bool { _, err := os.Lstat(filepath.Join(dir, file)); return err == nil }
	occupied := has(identity.RootsFile) || has(identity.CertificateFile) || has(identity.KeyFile) && len(args) == 0
	if occupied && (len(args) > 0 || !identity.HoldsSession(dir)) {
		return fmt.Errorf("%s already holds credentials: remove it, or choose another --context or --identity", dir)
	}

	var id *identity.Identity
	if len(args) > 0 {
		id, err = l.enrol(ctx, dir, args[0])
	} else if id, err = l.signIn(ctx, old); err == nil && old != nil && !id.SameFleet(old) {
		err = fmt.Errorf("%s holds a session of another fleet: remove it, or choose another --context or --identity", dir)
	} else if err == nil {
		err = id.SaveSessionTo(dir)
	}
	if err != nil {
		return err
	}
	where, err := remember()
	if err != nil {
		return err
	}
	if _, expires := identity.VouchedUntil(id.Node()); expires && !id.Renewable() {
		l.notef("This sign-in brought no refresh token, so it cannot be renewed. An admin can allow those at the provider, " +
			"or lengthen `recheck` in the access file.")
	}
	return l.showf(id.Node(), "%s %s", describeOperator(id), where)
}

// chooseFolder returns where the credentials are to go. Once they are there, remember makes their context current, and
// says where they are.
func (l *login) chooseFolder() (dir string, remember func() (string, error), err error) {
	if dir, err := l.namedFolder(); dir != "" || err != nil {
		return dir, func() (string, error) { return "The credentials are in " + dir + ".", nil }, err
	}
	saved, err := loadContexts()
	if err != nil {
		return "", nil, err
	}
	name := cmp.Or(l.contextName, "default")
	dir = filepath.Join(filepath.Dir(saved.path), "identities", name)
	if current, _ := identity.Load(saved.Folders[saved.Current]); l.contextName == "" && current != nil && current.Node().Session != nil {
		name = saved.Current
	}
	// A context that works keeps its folder, so that its name never comes to mean other credentials.
	if _, err := identity.Load(saved.Folders[name]); err == nil && saved.Folders[name] != "" {
		dir = saved.Folders[name]
	}
	remember = func() (string, error) {
		return "The current context is " + name + ".", makeCurrent(name, dir)
	}
	return dir, remember, fleet.CheckName("context", name)
}

func (l *login) enrol(ctx context.Context, dir, name string) (*identity.Identity, error) {
	token := cmp.Or(hideArgument(l.token), os.Getenv(tokenEnv))
	if token == "" {
		return nil, usageError("give --token, or set $%s. An admin makes one with `fleetwave token create --role deploy`", tokenEnv)
	}
	return client.Enrol(ctx, dir, token, &api.Node{Name: name, Region: l.region})
}

// signIn starts a session. The previous one, if there is any, says where the fleet is.
func (l *login) signIn(ctx context.Context, previous *identity.Identity) (*identity.Identity, error) {
	var address identity.Token
	switch text := cmp.Or(l.fleet, os.Getenv(fleetEnv)); {
	case l.token != "":
		return nil, usageError("--token needs a NAME, as in `fleetwave login ann --token ...`")
	case text != "":
		var err error
		if address, err = identity.ParseToken(text); err != nil {
			return nil, usageError("the fleet's address is cut short or mistyped: copy the whole of it from `fleetwave access`")
		}
	case previous != nil:
		address = previous.FleetAddress()
	default:
		return nil, usageError("to sign in, give the --fleet that `fleetwave access` prints for an admin; to join with a token, give a NAME")
	}

	anonymous := client.NewAnonymous(address)
	defer anonymous.Close()
	tokens, err := l.tokens(ctx, anonymous)
	if err != nil {
		return nil, err
	}
	id, err := anonymous.StartRenewableSession(ctx, strings.TrimSpace(tokens.ID), tokens.Refresh)
	if client.Refused(err) {
		return nil, refusedError(err)
	}
	return id, err
}

func (l *login) tokens(ctx context.Context, anonymous *client.Anonymous) (oidc.Tokens, error) {
	if l.idTokenFile != "" {
		text, err := os.ReadFile(l.idTokenFile)
		return oidc.Tokens{ID: string(text)}, err
	}
	if text := os.Getenv(idTokenEnv); text != "" {
		return oidc.Tokens{ID: text}, nil
	}

	list, err := anonymous.ListProviders(ctx, &api.ListProvidersRequest{})
	if err != nil {
		return oidc.Tokens{}, err
	}
	i := slices.IndexFunc(list.Providers, func(p *api.Provider) bool { return p.ClientId != "" && cmp.Or(l.provider, p.Name) == p.Name })
	if i < 0 {
		return oidc.Tokens{}, errors.New("the fleet has no such identity provider for people: an admin can add one with `fleetwave access apply`")
	}
	browser := findBrowser()
	if l.device || browser == "" {
		return oidc.ByDeviceCode(ctx, list.Providers[i], func(link, code string) {
			l.notef("Open this link on any device, and check or enter the code %s:\n  %s", code, link)
		})
	}
	return oidc.ByBrowser(ctx, list.Providers[i], func(link string) {
		l.notef("Sign in in your browser. If none opens, visit this link, or use --device:\n  %s", link)
		go exec.Command(browser, link).Run()
	})
}

// renewalMargin is the least time for which a command's session should be good as it starts.
const renewalMargin = 30 * time.Second

// renewSessionIfDue comes before a command. If the provider or the leader is away, a session is still good for the time that it has left.
func (a *app) renewSessionIfDue() error {
	if until, expires := identity.VouchedUntil(a.id.Node()); !expires || until.Sub(clock.Wall()) > renewalMargin {
		return nil
	}
	err := client.RenewSession(context.Background(), a.id, nil)
	if errors.Is(err, identity.ErrSignedOut) || identity.CheckVouched(a.id.Node()) != nil {
		return err
	}
	return nil
}

// findBrowser returns a program that opens a link, or nothing on a machine without a desktop.
func findBrowser() string {
	if os.Getenv("BROWSER") == "" && os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") != "" {
		path, _ := exec.LookPath("xdg-open")
		return path
	}
	return os.Getenv("BROWSER")
}

func describeOperator(id *identity.Identity) string {
	n := id.Node()
	text := fmt.Sprintf("%s has the role %s", n.Name, fleet.RoleName(n.Role))
	if n.Scope != nil {
		text = fmt.Sprintf("%s has the role %s", n.Name, fleet.DescribeRights(n))
	}
	if n.Session != nil {
		ends := id.Expires()
		if until, expires := identity.VouchedUntil(n); expires && !id.Renewable() {
			ends = until
		}
		text += ", until " + ends.Local().Format(time.DateTime)
	}
	return text + "."
}
