package examples

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/oidc/oidctest"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// A company is a fleet with the services search and shop, whose people sign in through a real provider.
type company struct {
	devtest.Fleet
	t        *testing.T
	provider *oidctest.Provider
	address  string // what `login --fleet` takes
}

func newCompany(t *testing.T) *company {
	t.Parallel()
	c := &company{t: t, provider: oidctest.Start(t), Fleet: devtest.Start(t)}
	for _, service := range []string{"search", "shop"} {
		c.Do(t, "apply", c.file("name: "+service+"\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n"))
	}
	c.address = regexp.MustCompile(`--fleet (\S+)`).FindStringSubmatch(c.applyAccess(strings.NewReplacer()))[1]
	return c
}

func (c *company) file(text string) string {
	path := filepath.Join(c.t.TempDir(), "run")
	if err := os.WriteFile(path, []byte(text), 0o755); err != nil {
		c.t.Fatal(err)
	}
	return path
}

func (c *company) program(says string) string {
	return c.file("#!/bin/sh\necho " + says + "\nexec sleep 600\n")
}

// applyAccess applies the example's access file, with some edits.
func (c *company) applyAccess(edits *strings.Replacer) string {
	text, err := os.ReadFile("sign-in/access.yaml")
	if err != nil {
		c.t.Fatal(err)
	}
	return c.Do(c.t, "access", "apply", c.file(edits.Replace(strings.Replace(string(text), "http://127.0.0.1:9400", c.provider.Issuer, 1))))
}

// login runs `fleetwave login`, and follows the link that it prints.
func (c *company) login(dir, user string, flags ...string) {
	c.t.Helper()
	cmd := exec.Command(c.Program, append([]string{"login", "--identity", dir}, flags...)...)
	cmd.Env = append(os.Environ(), "BROWSER=true")
	var printed bytes.Buffer
	stderr, _ := cmd.StderrPipe()
	if err := cmd.Start(); err != nil {
		c.t.Fatal(err)
	}
	for lines := bufio.NewScanner(io.TeeReader(stderr, &printed)); lines.Scan(); {
		if link := strings.TrimSpace(lines.Text()); strings.HasPrefix(link, "http") {
			c.provider.Browse(link, user)
		}
	}
	if err := cmd.Wait(); err != nil {
		c.t.Fatalf("signing in as %s: %v\n%s", user, err, &printed)
	}
}

func (c *company) signIn(user string, flags ...string) (dir string) {
	dir = c.t.TempDir()
	c.login(dir, user, append(flags, "--fleet", c.address)...)
	return dir
}

func (c *company) may(dir string, args ...string) string {
	c.t.Helper()
	return devtest.Run(c.t, c.Program, append(args, "--identity", dir)...)
}

func (c *company) mayNot(dir, because string, args ...string) {
	c.t.Helper()
	output, err := exec.Command(c.Program, append(args, "--identity", dir)...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), because) {
		c.t.Errorf("%v should fail and say %q, but gave %v:\n%s", args, because, err, output)
	}
}

func (c *company) clientOf(dir string) *client.Client {
	id, err := identity.Load(dir)
	if err != nil {
		c.t.Fatal(err)
	}
	return client.New(id)
}

func TestOneTeamCanNeitherShipNorReadAnothersService(t *testing.T) {
	c := newCompany(t)
	ann, bob := c.signIn("ann"), c.signIn("bob", "--device")
	keyFile := t.TempDir()
	c.may(keyFile, "login", "search-ci", "--token", strings.TrimSpace(c.Do(t, "token", "create", "--role", "deploy", "--service", "search")))
	c.may(bob, "ship", c.program("private-to-shop"), "--service", "shop")
	host := c.Of(api.Role_ROLE_HOST)[0].Name
	if logs := c.may(bob, "logs", "program", "shop", host); !strings.Contains(logs, "private-to-shop") {
		t.Errorf("bob cannot read his own logs: %s", logs)
	}
	shop, err := c.clientOf(bob).GetService(t.Context(), &api.GetServiceRequest{Service: "shop"})
	if err != nil {
		t.Fatal(err)
	}

	const refusal = "has deploy for search, and this needs"
	for _, searcher := range []string{ann, keyFile} {
		c.may(searcher, "ship", c.program(filepath.Base(searcher)), "--service", "search")
		for _, args := range [][]string{
			{"ship", c.program("intruder"), "--service", "shop"}, {"rollback", "shop"}, {"freeze", "shop", "--reason", "spite"},
			{"pause", shop.Goal.Stable.Rollout}, {"show", shop.Goal.Stable.Rollout}, {"history", "shop"}, {"status", "shop"},
			{"logs", "program", "shop", host}, {"secret", "list", "shop"}, {"commits", "shop"}, {"approve", "shop"}, {"audit"}, {"access"},
		} {
			c.mayNot(searcher, refusal, args...)
		}
		c.mayNot(searcher, "is waiting for an approval", "approve", "search") // The role is enough, but there is no gate.
		c.mayNot(searcher, "needs the role admin", "token", "create", "--role", "admin")
		for _, args := range [][]string{{"status", "--json"}, {"history", "--json"}, {"hosts", "--json"}} {
			if all := c.may(searcher, args...); strings.Contains(all, "shop") || !strings.Contains(all, "search") {
				t.Errorf("%v should show search and not shop:\n%s", args, all)
			}
		}
		c.wantNodesToRefuseShopsLogs(searcher)
	}
	if audit := c.Do(t, "audit"); !regexp.MustCompile(`ann@example.com +started rollout`).MatchString(audit) {
		t.Errorf("ann's order is not on record:\n%s", audit)
	}
}

// wantNodesToRefuseShopsLogs asks hosts, stores and relays directly, as the command line would not once it was refused.
func (c *company) wantNodesToRefuseShopsLogs(dir string) {
	id, _ := identity.Load(dir)
	ctx, host, store := c.t.Context(), c.Of(api.Role_ROLE_HOST)[0], c.Of(api.Role_ROLE_STORE)[0]
	_, fromHost := apiconnect.NewHostClient(wire.HTTPClient(id), "https://"+host.Address).
		GetProgramLog(ctx, &api.ProgramLogRequest{Service: "shop"})
	log, fromStore := apiconnect.NewBuildLogsClient(wire.HTTPClient(id), "https://"+store.Address).
		ReadLog(ctx, &api.ReadLogRequest{Service: "shop", Commit: strings.Repeat("a", 40)})
	if fromStore == nil && !log.Receive() {
		fromStore = log.Err()
	}
	relay := client.Pinned(id, c.Of(api.Role_ROLE_RELAY)[0])
	relay.Patience = time.Minute // One attempt allows 1.5 s for the handshake. A refusal is not tried again.
	_, fromRelay := relay.GetStatus(ctx, &api.StatusRequest{Service: "shop"})
	for _, err := range []error{fromHost, fromStore, fromRelay} {
		if connect.CodeOf(err) != connect.CodePermissionDenied {
			c.t.Errorf("asking a node about shop gave %v", err)
		}
	}
}

func TestALoginReplacesOnlyASessionOfTheSameFleet(t *testing.T) {
	c := newCompany(t)
	other := &company{t: t, provider: c.provider, Fleet: devtest.Start(t)}
	other.address = regexp.MustCompile(`--fleet (\S+)`).FindStringSubmatch(other.applyAccess(strings.NewReplacer()))[1]
	login := func(to *company) []string {
		return []string{"login", "--fleet", to.address, "--id-token-file", c.file(c.provider.IDToken("fleetwave", "ann"))}
	}
	ann := t.TempDir()
	c.may(ann, login(c)...)
	c.mayNot(ann, "another fleet", login(other)...)
	c.may(ann, "status", "search")
	c.may(ann, login(c)...)

	strangers := t.TempDir()
	os.WriteFile(filepath.Join(strangers, identity.RootsFile), []byte("somebody's"), 0o644)
	c.mayNot(strangers, "already holds credentials", login(c)...)
}

func TestBadTokensAreRefusedWithTheReason(t *testing.T) {
	c := newCompany(t)
	// Each token takes the provider's polling interval, so they are fetched together.
	var genuine, expired, misdirected, stranger, unverified string
	var fetching sync.WaitGroup
	fetching.Go(func() { genuine = c.provider.IDToken("fleetwave", "ann") })
	fetching.Go(func() { expired = c.provider.IDToken("fleetwave", "hasty") })
	fetching.Go(func() { misdirected = c.provider.IDToken("another-product", "ann") })
	fetching.Go(func() { stranger = c.provider.IDToken("fleetwave", "mallory") })
	fetching.Go(func() { unverified = c.provider.IDToken("fleetwave", "unverified") })
	fetching.Wait()
	login := func(token string) []string {
		return []string{"login", "--fleet", c.address, "--id-token-file", c.file(token)}
	}
	forge := func(old, new string) string {
		parts := strings.Split(genuine, ".")
		claims, _ := base64.RawURLEncoding.DecodeString(parts[1])
		return parts[0] + "." + base64.RawURLEncoding.EncodeToString(bytes.Replace(claims, []byte(old), []byte(new), 1)) + "." + parts[2]
	}
	unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + strings.Split(genuine, ".")[1] + "."

	waittest.Poller(100*time.Millisecond, time.Minute)(t, "the token to be refused as expired", func() bool {
		output, _ := exec.Command(c.Program, append(login(expired), "--identity", t.TempDir())...).CombinedOutput()
		return strings.Contains(string(output), "the ID token expired at")
	})
	for token, because := range map[string]string{
		forge("search-team", "operations"): "it is forged or damaged",
		forge("127.0.0.1", "127.0.0.2"):    "not a provider of this fleet",
		unsigned:                           "refused: the ID token",
		"hello":                            "not an ID token",
		misdirected:                        `is for the audience "another-product"`,
		stranger:                           "no grant of this fleet matches",
		unverified:                         "has not verified the address",
	} {
		c.mayNot(t.TempDir(), because, login(token)...)
	}

	// A CI job is known by its token's claims.
	c.applyAccess(strings.NewReplacer("client_id:", "audience:", "groups: [search-team]", "claims: {sub: ann, email_verified: true}"))
	job := t.TempDir()
	if said := c.may(job, login(genuine)...); !strings.Contains(said, "ann@company has the role deploy for search, until") {
		t.Errorf("the job was told: %s", said)
	}
	c.may(job, "freeze", "search", "--reason", "a test")
}

func TestSessionsEndAndOutliveTheProvider(t *testing.T) {
	c := newCompany(t)
	ann, olga := c.signIn("ann"), c.signIn("olga")
	if err := c.clientOf(olga).RenewNow(t.Context(), ""); err == nil {
		t.Error("an admin's session was turned into a certificate for a year")
	}

	// Adding a grant ends no session, and taking one away ends all.
	c.applyAccess(strings.NewReplacer("services: [search]", "services: [search, news]"))
	c.may(ann, "freeze", "search", "--reason", "a test")
	c.applyAccess(strings.NewReplacer("services: [search]", "services: [news]"))
	c.mayNot(ann, "sign in again", "thaw", "search")
	c.login(ann, "ann") // The folder remembers the fleet.
	c.mayNot(ann, "has deploy for news", "thaw", "search")

	c.applyAccess(strings.NewReplacer("client_id: fleetwave", "client_id: fleetwave\n    session: 1s"))
	c.login(ann, "ann")
	calls := c.clientOf(ann)
	waittest.Poller(100*time.Millisecond, time.Minute)(t, "the controllers to end the session", func() bool {
		_, err := calls.ListServices(t.Context(), &api.ListServicesRequest{})
		return err != nil && strings.Contains(err.Error(), "expired at")
	})

	c.applyAccess(strings.NewReplacer())
	c.login(olga, "olga")
	c.provider.Stop()
	c.mayNot(ann, "the identity provider cannot be reached", "login")
	c.may(olga, "ship", c.program("without-a-provider"), "--service", "shop")
	keyFile := t.TempDir()
	c.may(keyFile, "login", "carol", "--token", strings.TrimSpace(c.Do(t, "token", "create", "--role", "view")))
	c.may(keyFile, "status")
}
