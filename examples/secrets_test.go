package examples

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// A secretsRig is the secrets example, running on two of a fleet's three hosts.
type secretsRig struct {
	*testing.T
	fleet            devtest.Fleet
	member, outsider *api.Node
	apiKey, firstKey string
	// values has every secret that was set, and transcript all that commands printed and webhooks delivered.
	values     []string
	mu         sync.Mutex
	transcript bytes.Buffer
}

func startSecrets(t *testing.T) *secretsRig {
	r := &secretsRig{T: t, fleet: devtest.Start(t), apiKey: rand.Text(), firstKey: rand.Text()}
	hosts := r.fleet.Of(api.Role_ROLE_HOST)
	r.member, r.outsider = hosts[0], hosts[2]
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		r.note("webhook " + string(body))
	}))
	t.Cleanup(receiver.Close)

	example, err := os.ReadFile("secrets/service.yaml")
	if err != nil {
		t.Fatal(err)
	}
	example = bytes.Replace(example, []byte("hosts: {}\n"), nil, 1)
	build, file := t.TempDir(), filepath.Join(t.TempDir(), "service.yaml")
	writeFile(t, file, fmt.Sprintf("%s\nhosts: {region: [%s, %s]}\nnotify: %s\n", example, hosts[0].Region, hosts[1].Region, receiver.URL))
	devtest.Run(t, "go", "build", "-o", build, "./secrets")
	mustMatch(t, r.try("apply", file), "first run `fleetwave secret set secrets api-keys`")
	r.set("api-keys", r.apiKey)
	r.set("signing-key", r.firstKey)
	r.do("apply", file)
	r.do("ship", build, "--service", "secrets")
	r.awaitSigningWith(r.firstKey)
	return r
}

func (r *secretsRig) note(text string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintln(&r.transcript, text)
	return text
}

func (r *secretsRig) noted() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.transcript.String()
}

func (r *secretsRig) do(args ...string) string { return r.note(r.fleet.Do(r.T, args...)) }

// try runs a command that may fail.
func (r *secretsRig) try(args ...string) string {
	output, _ := r.fleet.Command(args...).CombinedOutput()
	return r.note(string(output))
}

func (r *secretsRig) set(name, value string) {
	r.values = append(r.values, strings.Fields(value)...)
	set := r.fleet.Command("secret", "set", "secrets", name)
	set.Stdin = strings.NewReader(value + "\n")
	output, err := set.CombinedOutput()
	if r.note(string(output)); err != nil {
		r.Fatalf("setting %s: %v\n%s", name, err, output)
	}
}

// signature is the example's answer to a client with this API key.
func (r *secretsRig) signature(apiKey string) string {
	request, _ := http.NewRequest(http.MethodGet, "http://"+portOn(r.member, "8795")+"/", nil)
	request.Header.Set("X-Api-Key", apiKey)
	request.Close = true
	response, err := (&http.Client{Timeout: supervisortest.Patience}).Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func (r *secretsRig) awaitSigningWith(key string) {
	r.Helper()
	want := hmac.New(sha256.New, []byte(key))
	want.Write([]byte("/"))
	supervisortest.Eventually(r.T, "the host signs with the right key", func() bool {
		return r.signature(r.apiKey) == hex.EncodeToString(want.Sum(nil))
	})
}

// wipe stops a host's agent and its programs, as a power cut would, and removes some of its files.
func (r *secretsRig) wipe(host *api.Node, paths ...string) {
	r.fleet.Halt(host)
	data := filepath.Join(r.fleet.Dir, "data", host.Name)
	devtest.Run(r.T, r.fleet.Program, "drain", "--data", data)
	for _, path := range paths {
		r.check(os.RemoveAll(filepath.Join(data, path)))
	}
}

func (r *secretsRig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// leaks returns the places that have a secret's value, as it is or in the encodings of JSON and of hashes.
func (r *secretsRig) leaks() (places []string) {
	var forms [][]byte
	for _, value := range r.values {
		forms = append(forms, []byte(value), []byte(hex.EncodeToString([]byte(value))))
		// Base64 depends on where in the encoded bytes the value starts.
		for skip := range 3 {
			whole := (len(value) - skip) / 3 * 3
			forms = append(forms, []byte(base64.StdEncoding.EncodeToString([]byte(value[skip:skip+whole]))))
		}
	}
	search := func(place string, text []byte) {
		if slices.ContainsFunc(forms, func(form []byte) bool { return bytes.Contains(text, form) }) {
			places = append(places, place)
		}
	}
	search("the commands' output and the webhooks", []byte(r.noted()))
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	_ = filepath.WalkDir(r.fleet.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files = append(files, path)
		}
		return nil
	})
	for _, path := range files {
		text, _ := os.ReadFile(path) // Files and processes come and go.
		search(path, text)
	}
	return places
}

func TestSecretsChangeAndRollBackUnderLoadAndAppearNowhere(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	devtest.Need(t, "wrk")
	r := startSecrets(t)
	// wrk would have the key in its arguments, so it gets one that the search does not look for.
	const loadKey = "the-load-generator"
	mustMatch(t, r.signature(loadKey), "unknown key")
	r.set("api-keys", r.apiKey+"\n"+loadKey)
	r.values = slices.DeleteFunc(r.values, func(value string) bool { return value == loadKey })
	r.do("watch", "secrets")

	stopLoad := startWrk(t, portOn(r.member, "8795"), "8", "--header", "X-Api-Key: "+loadKey)
	secondKey := rand.Text()
	r.set("signing-key", secondKey)
	r.do("watch", "secrets")
	r.awaitSigningWith(secondKey)
	mustMatch(t, r.do("show", "secrets"), `version 1 of secret signing-key -> version 2 of secret signing-key`)
	r.do("rollback", "secrets", "--secret", "signing-key")
	r.awaitSigningWith(r.firstKey)

	// The program crashes on a short key, and prints it with its last breath.
	r.set("signing-key", rand.Text()[:15])
	mustMatch(t, r.try("watch", "secrets"), `Rolled back .*the signing key .*\[secret\].* is too short`)
	supervisortest.Eventually(t, "a webhook quotes the crash", func() bool {
		return slices.ContainsFunc(strings.Split(r.noted(), "webhook "), func(text string) bool {
			return strings.HasPrefix(text, "{") && strings.Contains(text, "rollout.rolled_back") && strings.Contains(text, "[secret]")
		})
	})
	r.awaitSigningWith(r.firstKey)
	awaitStopped(t, r.fleet, r.member, "secrets", 3)
	stopLoad()

	r.do("backup", filepath.Join(r.fleet.Dir, "backup"))
	for _, command := range []string{"status", "status secrets", "history", "show secrets", "hosts", "audit", "secret list", "doctor",
		"logs program secrets " + r.member.Name} {
		r.try(strings.Fields(command)...)
		r.try(strings.Fields(command + " --json")...)
	}
	if places := r.leaks(); len(places) > 0 {
		t.Errorf("a secret's value is in %q", places)
	}
	planted := filepath.Join(r.fleet.LogDir(), "planted")
	writeFile(t, planted, base64.StdEncoding.EncodeToString([]byte("x"+secondKey)))
	if !slices.Contains(r.leaks(), planted) {
		t.Error("the search does not find a value that was planted")
	}
}

// The program of each runtime prints both of its secrets, serves them, and checks them in its health command.
const revealingService = `
name: %[1]s
rollout: {waves: [100], bake: 0s}
run:
  runtime: %[1]s
  command: |
    set -e
    text="$AS_VALUE $(cat $AS_FILE) $AS_FILE"
    echo "starting with $text"
    cd $(mktemp -d)
    trap 'rm -r $PWD' EXIT
    trap : QUIT
    while read -r line; do
      case $line in listen*) echo "listen 127.0.0.1:$PORT;" ;; root*) echo "return 200 '$text';" ;; worker_*) ;; *) echo "$line" ;; esac
    done <$OLDPWD/nginx.conf >nginx.conf
    /usr/sbin/nginx -p $PWD -c nginx.conf -e stderr
  listen: ":%[2]s"
  stop_signal: SIGQUIT
  env: {AS_VALUE: {secret: one}, AS_FILE: {secret_file: two}}
  health: {command: 'test -n "$AS_VALUE" && test -r "$AS_FILE"', timeout: 1m}
`

func TestSecretsReachContainersAndProgramsWithAUserOfTheirOwn(t *testing.T) {
	t.Parallel()
	needRoot(t)
	devtest.Need(t, "runc", "/usr/sbin/nginx")
	fleet := devtest.Start(t)
	host := fleet.Of(api.Role_ROLE_HOST)[0]
	image := filepath.Join(t.TempDir(), "image.tar")
	devtest.Run(t, "sh", "container/make-image.sh", image)

	for _, c := range []struct {
		runtime, port string
		build         []string
	}{{"process", "8797", []string{"container"}}, {"container", "8798", []string{"--image", image}}} {
		t.Run(c.runtime, func(t *testing.T) {
			t.Parallel()
			one, two := rand.Text(), rand.Text()
			for name, value := range map[string]string{"one": one, "two": two} {
				set := fleet.Command("secret", "set", c.runtime, name)
				set.Stdin = strings.NewReader(value)
				if output, err := set.CombinedOutput(); err != nil {
					t.Fatalf("%v\n%s", err, output)
				}
			}
			file := filepath.Join(t.TempDir(), "service.yaml")
			writeFile(t, file, fmt.Sprintf(revealingService, c.runtime, c.port)+"hosts: {name: "+host.Name+"}")
			fleet.Do(t, "apply", file)
			fleet.Do(t, append([]string{"ship", "--service", c.runtime}, c.build...)...)

			answer := supervisortest.Get(portOn(host, c.port), "/")
			path, ok := strings.CutPrefix(answer, one+" "+two+" ")
			info, err := os.Stat(path)
			if !ok || err != nil {
				t.Fatalf("the program answers %q: %v", answer, err)
			}
			if owner := info.Sys().(*syscall.Stat_t).Uid; owner == 0 || info.Mode() != 0o400 {
				t.Errorf("the file belongs to user %d, and has the mode %v", owner, info.Mode())
			}
			mustMatch(t, fleet.Do(t, "logs", "program", c.runtime, host.Name), `starting with \[secret\] \[secret\] `)
			fleet.Do(t, "delete", c.runtime, "--reason", "done")
			supervisortest.Eventually(t, "the host has no copy left", func() bool {
				_, err := os.Stat(path)
				copies, _ := os.ReadDir(filepath.Join(fleet.Dir, "data", host.Name, "services", c.runtime, "secrets"))
				return err != nil && len(copies) == 0
			})
		})
	}
}

func TestOnlyAServicesOwnHostsCanFetchItsSecrets(t *testing.T) {
	t.Parallel()
	r := startSecrets(t)
	load := func(name string) *identity.Identity {
		id, err := identity.Load(r.fleet.IdentityDir(name))
		r.check(err)
		return id
	}
	enrol := func(node *api.Node, flags ...string) (*identity.Identity, error) {
		token := strings.TrimSpace(r.do(append([]string{"token", "create"}, flags...)...))
		return client.Enrol(t.Context(), "", token, node)
	}
	admin := load(identity.FirstAdmin)
	list, err := client.New(admin).ListSecrets(t.Context(), &api.ListSecretsRequest{})
	r.check(err)
	secret := list.Secrets[1]
	if len(secret.Ciphertext) > 0 {
		t.Error("the list has a secret's ciphertext")
	}
	fetch := func(id *identity.Identity) (encrypted []byte) {
		for _, controller := range r.fleet.Of(api.Role_ROLE_CONTROLLER) {
			answer, _ := client.Pinned(id, controller).FetchSecrets(t.Context(),
				&api.FetchSecretsRequest{Service: "secrets", Ids: []string{secret.Id}})
			if value := answer.GetValues()[secret.Id]; value != nil {
				encrypted = value
			}
		}
		return encrypted
	}
	member := load(r.member.Name)
	forMember := fetch(member)
	if value, err := member.OpenSecret("secrets", secret.Id, forMember); err != nil || string(value) != r.firstKey+"\n" {
		t.Fatalf("the service's own host cannot get the secret: %v", err)
	}

	thieves := []*identity.Identity{admin, load(r.outsider.Name)}
	for _, role := range []api.Role{api.Role_ROLE_RELAY, api.Role_ROLE_STORE, api.Role_ROLE_BUILDER} {
		thieves = append(thieves, load(r.fleet.Of(role)[0].Name))
	}
	for _, role := range []string{"view", "deploy"} {
		id, err := enrol(&api.Node{Name: role, Region: r.member.Region}, "--role", role)
		r.check(err)
		thieves = append(thieves, id)
	}
	// A stolen token cannot make a host that the service selects, if it is limited to other labels.
	limited := []string{"--role", "host", "--label", "region=" + r.outsider.Region, "--label", "tier=web,batch"}
	host := func(region string, labels map[string]string) *api.Node {
		return &api.Node{Name: "made-up", Region: region, Address: "127.0.0.1:1", Labels: labels}
	}
	for _, node := range []*api.Node{
		host(r.member.Region, map[string]string{"tier": "web"}),
		host(r.outsider.Region, map[string]string{"tier": "db"}),
		host(r.outsider.Region, map[string]string{"tier": "web", "payments": "yes"}),
	} {
		if _, err := enrol(node, limited...); connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("a limited token enrolled %v: %v", node, err)
		}
	}
	madeUp, err := enrol(host(r.outsider.Region, map[string]string{"tier": "batch"}), limited...)
	r.check(err)

	for _, thief := range append(thieves, madeUp) {
		if fetch(thief) != nil {
			t.Errorf("%s was sent the secret", thief.Node().Name)
		}
		if _, err := thief.OpenSecret("secrets", secret.Id, forMember); err == nil {
			t.Errorf("%s can decrypt a host's copy", thief.Node().Name)
		}
	}
	r.do("hosts", "revoke", r.member.Name, "--reason", "stolen")
	supervisortest.Eventually(t, "a revoked host is refused", func() bool { return fetch(member) == nil })
}

func TestSecretsSurviveACutOffRestartTwoRotationsAndARestore(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	r := startSecrets(t)
	backup := filepath.Join(t.TempDir(), "backup")
	r.do("backup", backup)
	controllers := r.fleet.Of(api.Role_ROLE_CONTROLLER)
	for range 2 {
		r.do("keys", "rotate")
		supervisortest.Eventually(t, "the former keys are retired", func() bool {
			return strings.Contains(r.try("keys", "retire"), "no other is trusted")
		})
	}

	// Every controller is lost, and the host restarts from its own disk.
	for _, controller := range controllers {
		r.fleet.Halt(controller)
		r.check(os.RemoveAll(filepath.Join(r.fleet.Dir, "data", controller.Name)))
	}
	r.wipe(r.member)
	r.check(r.fleet.Restart(r.member))
	r.awaitSigningWith(r.firstKey)

	// Without its copies the host starts nothing, until the controllers are back from a backup that the first keys encrypted.
	r.wipe(r.member, "services/secrets/secrets")
	r.check(r.fleet.Restart(r.member))
	supervisortest.Eventually(t, "the host says what it lacks", func() bool {
		log, _ := os.ReadFile(filepath.Join(r.fleet.LogDir(), r.member.Name+".log"))
		return bytes.Contains(log, []byte("this host lacks version 1 of secret api-keys: no controller answers"))
	})
	for _, controller := range controllers {
		r.check(r.fleet.Restart(controller))
	}
	supervisortest.Eventually(t, "the backup is restored", func() bool {
		output := r.try("restore", controllers[0].Name, "--backup", backup, "--reason", "fire", "--accept-data-loss")
		return strings.Contains(output, "voters are now")
	})
	r.do("keep", "--recorded")
	r.awaitSigningWith(r.firstKey)
	supervisortest.Eventually(t, "both hosts are healthy", func() bool {
		return strings.Contains(r.try("status", "secrets", "--json"), `"healthy":2`)
	})
	if status := r.do("status", "secrets", "--json"); regexp.MustCompile(`"faltered":[1-9]`).MatchString(status) {
		t.Errorf("the missing secret counted as a failure: %s", status)
	}
}
