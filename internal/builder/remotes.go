package builder

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// A commit names the addresses of its submodules and of its LFS server, and any committer can write those. So the builder's credentials
// go only to the site of source.repository. Any other site is asked as a stranger would ask it.

// A remote is a repository or an LFS server, and how git is to ask it.
type remote struct {
	address string // It has no login.
	env     []string
}

func remoteOf(repository string) remote {
	address, login := hideLogin(repository)
	return remote{address, login}
}

// asStranger keeps from git the machine's logins, wherever those are kept, and the transports that need none of git's.
var asStranger = []string{
	"HOME=/dev/null", "XDG_CONFIG_HOME=/dev/null", "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_COUNT=0", "GIT_ASKPASS=", "SSH_ASKPASS=",
	"GIT_CONFIG_PARAMETERS='credential.helper=' 'http.extraheader=' 'core.askpass='", "GIT_ALLOW_PROTOCOL=http:https:git",
}

// scpLike matches git's short form for SSH, as in git@example.com:team/lib.git.
var scpLike = regexp.MustCompile(`^((?:[^@/:]+@)?(?:\[[^/]+\]|[^/:]+)):(.*)$`)

// A location is an address, taken apart. A path on this machine has the scheme "file".
type location struct {
	scheme, user, host, port string
	// site and path together are the address.
	site, path string
}

func locate(address string) (location, error) {
	if !strings.Contains(address, "://") {
		parts := scpLike.FindStringSubmatch(address)
		if parts == nil {
			return location{scheme: "file", path: address}, nil
		}
		place, err := locate("ssh://" + parts[1])
		place.site, place.path = parts[1]+":", parts[2]
		return place, err
	}
	u, err := url.Parse(address)
	if err != nil || u.RawQuery != "" || u.Fragment != "" {
		return location{}, errors.New("its address cannot be read")
	}
	usual := map[string]string{"http": "80", "https": "443", "ssh": "22"}[u.Scheme]
	scheme, rest, _ := strings.Cut(address, "://")
	authority, _, _ := strings.Cut(rest, "/")
	return location{
		scheme: u.Scheme, user: u.User.Username(), host: strings.ToLower(u.Hostname()), port: cmp.Or(u.Port(), usual),
		site: scheme + "://" + authority, path: rest[len(authority):],
	}, nil
}

func (l location) overHTTP() bool { return l.scheme == "http" || l.scheme == "https" }

// absolute resolves an address that begins with ./ or ../ against a repository's, as git does.
func absolute(address, base string) (string, error) {
	if !strings.HasPrefix(address, "./") && !strings.HasPrefix(address, "../") {
		return address, nil
	}
	from, err := locate(base)
	joined := path.Join(strings.TrimPrefix(from.path, "/"), address)
	if err == nil && (joined == ".." || strings.HasPrefix(joined, "../")) {
		err = errors.New("its address leads above the top of the server")
	}
	if strings.HasPrefix(from.path, "/") {
		joined = "/" + joined
	}
	return from.site + joined, err
}

// reach returns how to ask for an address that a commit has named. The receiver is source.repository. Private is the builder's own folder.
func (own remote) reach(address, private string) (remote, error) {
	address, _ = hideLogin(address)
	home, err1 := locate(own.address)
	place, err2 := locate(address)
	if err := cmp.Or(err1, err2); err != nil {
		return remote{}, err
	}
	sameHost := place.host == home.host
	switch {
	case place.scheme == "file" && home.scheme == "file":
		return remote{address: address}, checkLocal(place, private)
	case sameHost && place.scheme == home.scheme && place.port == home.port:
		return remote{home.site + place.pathAt(home), own.env}, nil
	case sameHost && place.scheme == "ssh" && home.overHTTP(): // Forges offer each repository in both ways, and a builder has one login.
		return remote{home.site + place.pathAt(home), own.env}, nil
	case place.overHTTP() || place.scheme == "git":
		return remote{address, asStranger}, nil
	}
	return remote{}, fmt.Errorf("%s is not on the site of source.repository, so it gets no credentials, and needs an address with https", address)
}

// pathAt returns a location's path as it is written after another's site.
func (l location) pathAt(other location) string {
	if strings.Contains(other.site, "://") {
		return "/" + strings.TrimPrefix(l.path, "/")
	} else if !strings.HasPrefix(other.path, "/") {
		return strings.TrimPrefix(l.path, "/")
	}
	return l.path
}

// checkLocal refuses a repository in the builder's own folder, which has the mirrors of other services.
func checkLocal(place location, private string) error {
	dir := place.path
	if place.site != "" {
		dir = unescape(dir)
	}
	if !filepath.IsAbs(dir) {
		return errors.New("its address must be absolute, or begin with ./ or ../")
	}
	private, err := filepath.EvalSymlinks(private)
	for _, name := range []string{dir, dir + ".git"} { // Git tries both.
		if real, missing := filepath.EvalSymlinks(name); missing == nil && strings.HasPrefix(real+"/", private+"/") {
			return errors.New("its address is inside the builder's own folder")
		}
	}
	return err
}
