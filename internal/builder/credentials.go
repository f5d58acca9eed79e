package builder

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/fleetwave/fleetwave/api"
)

// loginInURL splits an address into its scheme, its login, its host and the rest. A password may have a slash, unless what
// comes before that could be a port.
var loginInURL = regexp.MustCompile(`(?is)^((?:http|ftp)s?://)([^/]*|[^/\[]*:\d*[^\d/].*)@([^/]*)(.*)`)

// passwordHelper is a credential helper for git. The shell has printf built in, so it starts no process.
const passwordHelper = `!f() { test "$1" != get || printf 'password=%s\n' "$FLEETWAVE_GIT_PASSWORD"; }; f`

// hideLogin removes the login from a repository's address, and returns it as environment variables for git. Git passes
// the address to its helpers as an argument, which every user of the machine can read. The user name is hidden too,
// since it may be a token.
func hideLogin(repository string) (address string, env []string) {
	parts := loginInURL.FindStringSubmatch(repository)
	if parts == nil {
		return repository, nil
	}
	site := parts[1] + parts[3]
	name, password, hasPassword := strings.Cut(parts[2], ":")

	// These settings are numbered after any in the builder's own environment. They apply only to this site, so a
	// redirect to another site gets no credentials.
	count, _ := strconv.Atoi(os.Getenv("GIT_CONFIG_COUNT"))
	set := func(key, value string) {
		env = append(env,
			fmt.Sprintf("GIT_CONFIG_KEY_%d=credential.%s.%s", count, site, key), fmt.Sprintf("GIT_CONFIG_VALUE_%d=%s", count, value))
		count++
	}
	set("username", unescape(name))
	if hasPassword {
		set("helper", "") // This disables the machine's own helpers, which might supply another password or store this one.
	}
	set("helper", passwordHelper)
	return site + parts[4], append(env, fmt.Sprint("GIT_CONFIG_COUNT=", count), "FLEETWAVE_GIT_PASSWORD="+unescape(password))
}

// unescape undoes a URL's percent-encoding. Like git, it takes a stray % for itself.
func unescape(text string) string {
	if plain, err := url.PathUnescape(text); err == nil {
		return plain
	}
	return text
}

// sshWithKey makes git use the key in the file $FLEETWAVE_SSH_KEY, and no other.
const sshWithKey = `GIT_SSH_COMMAND=ssh -o BatchMode=yes -o IdentitiesOnly=yes -i "$FLEETWAVE_SSH_KEY"`

// pushLogin returns the address and the environment with which git pushes to a repository. It refuses a credential that a
// build could read, since any committer could then push to a protected branch.
func (b *builder) pushLogin(src *api.Source) (address string, env []string, err error) {
	address, env = hideLogin(src.Repository)
	if src.PushCredential == "" {
		return address, env, nil
	}
	secret, err := b.readCredential(src.PushCredential)
	if err != nil {
		return "", nil, fmt.Errorf("source.push_credential cannot be used: %w", err)
	}
	if strings.HasPrefix(secret, "-----BEGIN") {
		return address, []string{sshWithKey, "FLEETWAVE_SSH_KEY=" + src.PushCredential}, nil
	}
	site, err := url.Parse(address)
	if err != nil || site.Scheme != "http" && site.Scheme != "https" {
		return "", nil, errors.New("source.push_credential has a token, which needs a repository whose address is http or https")
	}
	name, token, named := strings.Cut(secret, ":")
	if !named {
		name, token = "x-access-token", secret
	}
	site.User = url.UserPassword(name, token)
	address, env = hideLogin(site.String())
	return address, env, nil
}

func (b *builder) readCredential(path string) (string, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return "", fmt.Errorf("%w: put it on every builder", err)
	case b.users == nil:
		return "", errors.New("builds run as the builder, and so could read it: run the builder as root with --build-user")
	case info.Mode().Perm()&0o077 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid():
		return "", fmt.Errorf("builds may be able to read %s: give it to root, with the mode 0600", path)
	}
	secret, err := os.ReadFile(path)
	return strings.TrimSpace(string(secret)), err
}
