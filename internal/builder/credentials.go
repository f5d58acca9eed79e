package builder

import (
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
)

// loginInURL splits an address into its scheme, its login, its host and the rest.
var loginInURL = regexp.MustCompile(`(?is)^((?:http|ftp)s?://)([^/]*)@([^/]*)(.*)`)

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
