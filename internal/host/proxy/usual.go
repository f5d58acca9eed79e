package proxy

import (
	"hash/maphash"
	"net/http"
	"strings"
	"sync"
)

// Most programs answer some odd request with a 5xx, and a stranger can send that to the hosts of a new build alone. So a failure counts
// only if the request is like those that this host's programs have served, or is one that they have invited.

const (
	// A request is known by its method, and by this many parts of its target. The last part is all that is left.
	targetParts = 6
	// A place varies, as one with an id or a name does, if over one in this many of its requests went on in a new way.
	variesOneIn = 20
	// A place also varies once there is no room for what follows it.
	maxBranches, maxPlaces = 256, 1 << 14
)

// UsualRequests is the tree of the requests that one service's programs have served. When in doubt, it takes a request to be usual.
// Its zero value is empty, and it is safe for concurrent use.
type UsualRequests struct {
	mu     sync.Mutex
	root   place
	places int
	// headers has the hashes of the names of the requests' headers. newHeaders counts the requests that have added to it.
	headers    map[uint64]bool
	newHeaders uint64
}

// invitedHeaders has, for some headers of an answer, the one that clients send in return.
var invitedHeaders = map[string]string{
	"Set-Cookie": "Cookie", "Etag": "If-None-Match", "Last-Modified": "If-Modified-Since", "Accept-Ranges": "Range",
}

// A place is the beginning that some requests share.
type place struct {
	served uint64
	next   map[uint64]*place // by the hash of the next part
	full   bool
}

func (p *place) varies() bool { return p.full || uint64(len(p.next))*variesOneIn > p.served }

var partSeed = maphash.MakeSeed()

// partsOf appends the hashes of a request's parts. Each part of the target begins with its slash or question mark, and the end is a part too.
func partsOf(method, target string, parts []uint64) []uint64 {
	parts = append(parts, maphash.String(partSeed, method))
	rest := target
	for len(parts) < targetParts && rest != "" {
		end := strings.IndexAny(rest[1:], "/?") + 1
		if end == 0 {
			end = len(rest)
		}
		parts, rest = append(parts, maphash.String(partSeed, rest[:end])), rest[end:]
	}
	return append(parts, maphash.String(partSeed, rest))
}

// learn adds a request that a program has served, and those that its answer invites. So a build cannot hide its failures by first
// sending its clients somewhere new.
func (u *UsualRequests) learn(r *http.Request, answer *http.Response) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.learnTarget(r.Method, r.RequestURI)
	if location := answer.Header.Get("Location"); location != "" {
		if next, err := r.URL.Parse(location); err == nil {
			method := http.MethodGet
			if answer.StatusCode == http.StatusTemporaryRedirect || answer.StatusCode == http.StatusPermanentRedirect {
				method = r.Method
			}
			u.learnTarget(method, next.RequestURI())
		}
	}
	known := len(u.headers)
	for name := range r.Header {
		u.learnHeader(name)
	}
	for invitation, name := range invitedHeaders {
		if answer.Header[invitation] != nil {
			u.learnHeader(name)
		}
	}
	if len(u.headers) > known {
		u.newHeaders++
	}
}

func (u *UsualRequests) learnHeader(name string) {
	if u.headers == nil {
		u.headers = map[uint64]bool{}
	}
	if len(u.headers) < maxBranches {
		u.headers[maphash.String(partSeed, name)] = true
	}
}

func (u *UsualRequests) learnTarget(method, target string) {
	at := &u.root
	for _, part := range partsOf(method, target, make([]uint64, 0, targetParts+1)) {
		at.served++
		if at.next[part] == nil {
			if at.full = len(at.next) == maxBranches || u.places == maxPlaces; at.full {
				return
			}
			if at.next == nil {
				at.next = map[uint64]*place{}
			}
			at.next[part] = &place{}
			u.places++
		}
		at = at.next[part]
	}
}

// isUnusual reports whether a request leaves the tree at a place which requests hardly ever leave, or has a new header where they
// hardly ever do.
func (u *UsualRequests) isUnusual(r *http.Request) bool {
	parts := partsOf(r.Method, r.RequestURI, make([]uint64, 0, targetParts+1))
	u.mu.Lock()
	defer u.mu.Unlock()
	headersVary := len(u.headers) == maxBranches || u.newHeaders*variesOneIn > u.root.served
	for name := range r.Header {
		if !headersVary && !u.headers[maphash.String(partSeed, name)] {
			return true
		}
	}
	at := &u.root
	for _, part := range parts {
		if at.next[part] == nil {
			return !at.varies()
		}
		at = at.next[part]
	}
	return false
}

// Served returns how many requests it has learnt from.
func (u *UsualRequests) Served() uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.root.served
}
