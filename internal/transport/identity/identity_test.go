package identity_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

func host() *api.Node {
	return &api.Node{Name: "web7", Role: api.Role_ROLE_HOST, Region: "eu", Rack: "r1", Number: 7, Address: "[::1]:7400",
		Labels: map[string]string{"tier": "web", "number": "1"}}
}

func check[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func createFleet(t *testing.T) string {
	dir := t.TempDir()
	if err := identity.CreateFleet(dir, []*api.Node{{Name: "c1", Region: "eu", Address: "c1.example:7400"}}); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestCertificateSaysEverythingAboutItsHolder(t *testing.T) {
	f := identitytest.NewFleet(t)
	id, want := f.Identity(host()), host()
	want.PublicKey = id.Node().PublicKey
	got := check(f.Identity(host()).Verify(id.Certificate().Leaf))(t)
	if !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if !bytes.Equal(id.ProofKey(), fleet.ProofKey(f.Secret(), want)) {
		t.Error("the proof key is not the one that controllers derive")
	}
	if leaf := id.Certificate().Leaf; len(leaf.IPAddresses)+len(leaf.DNSNames) > 0 {
		t.Error("curl would take a host's word for its address")
	}
}

func TestNodesCannotSmuggleFieldsIntoTheirCertificates(t *testing.T) {
	f := identitytest.NewFleet(t)
	for _, spoil := range []func(*api.Node){
		func(n *api.Node) { n.Name = "x&number=1" },
		func(n *api.Node) { n.Name = "../admin" },
		func(n *api.Node) { n.Region = "eu\x1b[2J" },
		func(n *api.Node) { n.Labels["a&name"] = "admin" },
		func(n *api.Node) { n.Address = "host/path:1" },
		func(n *api.Node) { n.Address = ":7400" },
		func(n *api.Node) { n.Role = 99 },
	} {
		n := host()
		spoil(n)
		if _, err := f.NewIdentity(n, nil); err == nil {
			t.Errorf("issued a certificate for %v", n)
		}
	}
}

func TestIssuersClockMayBeMonthsWrong(t *testing.T) {
	f := identitytest.NewFleet(t)
	id := f.Identity(host())
	const day = 24 * time.Hour
	for issued, good := range map[time.Duration]bool{300 * day: true, -300 * day: true, -366 * day: false} {
		der := check(f.IssueAt(id.Node(), time.Now().Add(issued)))(t)
		if _, err := id.Verify(check(x509.ParseCertificate(der))(t)); (err == nil) != good {
			t.Errorf("issued %v from now: %v", issued, err)
		}
	}
}

func TestSignatureCoversFleetTypeAndBody(t *testing.T) {
	f := identitytest.NewFleet(t)
	id := f.Identity(host())
	signed, goal := f.Sign(&api.Goal{Service: "abc"}), &api.Goal{}
	if err := id.Open(signed, goal); err != nil || goal.Service != "abc" {
		t.Fatal(goal, err)
	}
	altered := proto.CloneOf(signed)
	altered.Body[2]++
	for name, err := range map[string]error{
		"another type":  id.Open(signed, &api.BuildSignature{}),
		"another body":  id.Open(altered, goal),
		"another fleet": id.Open(identity.NewAuthority().Sign(goal), goal),
		"nothing":       id.Open(nil, goal),
	} {
		if !errors.Is(err, identity.ErrForged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyControllersGetTheAuthorityAndAllFilesArePrivate(t *testing.T) {
	dir := createFleet(t)
	controller, admin := check(identity.Load(dir+"/c1"))(t), check(identity.Load(dir+"/admin"))(t)
	if admin.Authority() != nil || admin.Open(controller.Authority().Sign(&api.Goal{}), &api.Goal{}) != nil {
		t.Error("the controller must be able to sign, and the admin must not")
	}
	if got := admin.Servers(api.Role_ROLE_CONTROLLER); len(got) != 1 || !proto.Equal(got[0], controller.Node()) {
		t.Errorf("the member list has %v", got)
	}
	for _, path := range append(check(filepath.Glob(dir+"/*"))(t), check(filepath.Glob(dir+"/*/*"))(t)...) {
		if mode := check(os.Stat(path))(t).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has the mode %v", path, mode)
		}
	}
	if identity.CreateFleet(dir, []*api.Node{{Name: "c1", Address: "a:1"}}) == nil {
		t.Error("overwrote a fleet's keys")
	}
}

func TestMemberListOnlyMovesForwardAndSurvivesARestart(t *testing.T) {
	dir := createFleet(t)
	authority, id := check(identity.Load(dir+"/c1"))(t).Authority(), check(identity.Load(dir+"/admin"))(t)
	changed, revoked := id.MemberListChanged(), make(chan bool)
	id.AfterRevoked(&api.Node{PublicKey: []byte("stolen")}, func() { close(revoked) })
	id.AfterRevoked(&api.Node{PublicKey: []byte("stolen")}, func() { t.Error("called after stop") })()

	id.AdoptMemberList(authority.Sign(&api.MemberList{Version: 5, RevokedKeys: [][]byte{[]byte("stolen")}}))
	<-changed
	<-revoked
	id.AdoptMemberList(authority.Sign(&api.MemberList{Version: 4}))
	if id.AdoptMemberList(identity.NewAuthority().Sign(&api.MemberList{Version: 6})) == nil {
		t.Error("took another fleet's member list")
	}
	for _, id := range []*identity.Identity{id, check(identity.Load(dir + "/admin"))(t)} {
		if id.MemberList().Version != 5 || !id.Revokes(&api.Node{PublicKey: []byte("stolen")}) {
			t.Errorf("the member list is %v", id.MemberList())
		}
	}
}

func TestRevocationTakesEffectWhenTheDiskFails(t *testing.T) {
	dir := createFleet(t)
	id := check(identity.Load(dir + "/c1"))(t)
	os.RemoveAll(dir)
	err := id.AdoptMemberList(id.Authority().Sign(&api.MemberList{Version: 1, RevokedKeys: [][]byte{{1}}}))
	if err == nil || !id.Revokes(&api.Node{PublicKey: []byte{1}}) {
		t.Errorf("revoked: %v, error: %v", id.Revokes(&api.Node{PublicKey: []byte{1}}), err)
	}
}

func TestDamagedFolderNamesTheFile(t *testing.T) {
	for _, name := range []string{"key.pem", "cert.pem", "ca.pem", "roster.pem", "authority.pem"} {
		dir := createFleet(t) + "/c1"
		os.Truncate(filepath.Join(dir, name), 40)
		if _, err := identity.Load(dir); err == nil || errors.Is(err, identity.ErrNotEnrolled) ||
			!strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnotherNodesMemberListMendsAFolder(t *testing.T) {
	dir := createFleet(t)
	list := check(os.ReadFile(filepath.Join(dir, "c1", "roster.pem")))(t)
	admin := filepath.Join(dir, identity.FirstAdmin)
	if err := os.WriteFile(filepath.Join(admin, "roster.pem"), list, 0o600); err != nil {
		t.Fatal(err)
	}
	check(identity.Load(admin))(t)
}

func TestCertificateForAnotherKeyIsNotAdopted(t *testing.T) {
	f := identitytest.NewFleet(t)
	theirs := check(f.Credentials(f.Identity(host()).Node(), nil))(t)
	if f.Identity(host()).AdoptCredentials(theirs) == nil {
		t.Error("adopted it")
	}
}

func TestEveryTypoInATokenIsNoticed(t *testing.T) {
	text := identity.Token{Secret: []byte("secret"), Fingerprint: make([]byte, 32),
		Controllers: []string{"a:1", "b:2"}}.String()
	if got := check(identity.ParseToken(text + "\n"))(t); string(got.Secret) != "secret" || got.Controllers[1] != "b:2" {
		t.Errorf("got %+v", got)
	}
	for i := range len(text) {
		for _, typo := range []string{text[:i], text[:i] + string(text[i]^1) + text[i+1:]} {
			if _, err := identity.ParseToken(typo); err == nil {
				t.Errorf("took %q", typo)
			}
		}
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add(identity.Token{Secret: []byte("s"), Fingerprint: []byte("f"), Controllers: []string{"a:1"}}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := identity.ParseToken(text); err == nil && token.String() != strings.TrimSpace(text) {
			t.Errorf("%q came back as %q", text, token)
		}
	})
}

func FuzzPeerOf(f *testing.F) {
	f.Add("fleetwave:host?name=a&number=7&label.x=y")
	f.Fuzz(func(t *testing.T, text string) {
		if uri, err := url.Parse(text); err == nil {
			n, err := identity.PeerOf(&x509.Certificate{PublicKey: ed25519.PublicKey{}, URIs: []*url.URL{uri}})
			if err == nil && n.Role == api.Role_ROLE_UNSPECIFIED {
				t.Errorf("%q has no role", text)
			}
		}
	})
}

// A relay passes member lists on, with roots that no signature covers.
func FuzzAdoptMemberList(f *testing.F) {
	ours := identitytest.NewFleet(f)
	id := ours.Identity(host())
	stranger := identity.NewAuthority()
	rotated, _ := stranger.Rotate(nil, nil)
	for _, signed := range []*api.Signed{
		id.SignedMemberList(), stranger.Sign(&api.MemberList{Version: 9}), ours.Sign(&api.Goal{Epoch: 9}),
	} {
		signed = proto.CloneOf(signed)
		signed.Roots = [][]byte{rotated.Root, id.Certificate().Leaf.Raw}
		seed, _ := proto.Marshal(signed)
		f.Add(seed)
	}
	before := id.MemberList()
	f.Fuzz(func(t *testing.T, data []byte) {
		if signed := new(api.Signed); proto.Unmarshal(data, signed) == nil {
			id.AdoptMemberList(signed)
		}
		if id.MemberList() != before || id.Generation() != 0 {
			t.Fatalf("it now has generation %d, and the member list %v", id.Generation(), id.MemberList())
		}
	})
}

func TestACertificateIsRevokedByItsKeysSerial(t *testing.T) {
	authority := identity.NewAuthority()
	member := func(n *api.Node) *identity.Identity {
		id, err := authority.NewIdentity(n, nil)
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
	first := member(&api.Node{Name: "h7", Role: api.Role_ROLE_HOST, Number: 7})
	second := member(&api.Node{Name: "h7", Role: api.Role_ROLE_HOST, Number: 7, KeySerial: 1 << 40})
	third := member(&api.Node{Name: "h7", Role: api.Role_ROLE_HOST, Number: 7, KeySerial: 1<<40 + 1})
	serials, _ := roaring64.BitmapOf(7, 1<<40).ToBytes()
	if err := third.AdoptMemberList(authority.Sign(&api.MemberList{Version: 1, RevokedSerials: serials})); err != nil {
		t.Fatal(err)
	}
	for id, want := range map[*identity.Identity]error{first: identity.ErrRevoked, second: identity.ErrRevoked, third: nil} {
		if _, err := third.Verify(id.Certificate().Leaf); !errors.Is(err, want) {
			t.Errorf("%v got %v", id.Node(), err)
		}
	}
}
