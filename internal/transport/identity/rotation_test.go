package identity_test

import (
	"bytes"
	"crypto/x509"
	"errors"
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// rotate does what a leader does, and with retire set finishes the job.
func rotate(t *testing.T, c *identity.Identity, retire bool) {
	memberList := proto.CloneOf(c.MemberList())
	memberList.Version++
	memberList.Keys = check(c.Authority().Rotate(memberList.Servers, memberList.Keys))(t)
	if memberList.Keys.OldestTrusted = memberList.Keys.Generation; !retire {
		memberList.Keys.OldestTrusted--
	}
	check(0, c.IssueMemberList(memberList))(t)
	check(0, c.AdoptCredentials(check(c.Authority().Credentials(c.Node(), nil))(t)))(t)
}

func chainOf(t *testing.T, id *identity.Identity) (chain []*x509.Certificate) {
	for _, der := range id.Certificate().Certificate {
		chain = append(chain, check(x509.ParseCertificate(der))(t))
	}
	return chain
}

func TestNewKeysReachControllersOnlyAndSurviveARestart(t *testing.T) {
	dir := createFleet(t)
	c := check(identity.Load(dir + "/c1"))(t)
	old := c.Authority()
	rotate(t, c, false)
	check(0, check(identity.Load(dir+"/admin"))(t).AdoptMemberList(c.SignedMemberList()))(t)
	added := check(c.Authority().NewIdentity(&api.Node{Name: "c2", Role: api.Role_ROLE_CONTROLLER}, c.SignedMemberList()))(t)
	check(0, added.SaveTo(dir+"/c2"))(t)

	secret := c.Authority().Secret()
	if bytes.Equal(secret, old.Secret()) || bytes.Contains(c.SignedMemberList().Body, secret) {
		t.Error("the new secret is none")
	}
	for _, name := range []string{"c1", "c2"} {
		id := check(identity.Load(dir + "/" + name))(t)
		if !bytes.Equal(id.Authority().Secret(), secret) || !bytes.Equal(id.Former().Secret(), old.Secret()) ||
			id.Superseded() || !bytes.Equal(id.FleetFingerprint(), old.Fingerprint()) {
			t.Errorf("%s has other keys after a restart", name)
		}
	}
	admin := check(identity.Load(dir + "/admin"))(t)
	if admin.Authority() != nil || !admin.Superseded() {
		t.Error("the admin has the fleet's keys, or does not know that it must renew")
	}
	check(admin.Verify(c.Certificate().Leaf))(t)
	check(c.Verify(admin.Certificate().Leaf))(t)
}

func TestRetiredKeysAreGoodForNothingNew(t *testing.T) {
	dir := createFleet(t)
	c, admin := check(identity.Load(dir+"/c1"))(t), check(identity.Load(dir+"/admin"))(t)
	thief := c.Authority()
	forged := check(thief.NewIdentity(host(), nil))(t)
	hungUp := make(chan bool)
	admin.AfterRevoked(forged.Node(), func() { close(hungUp) })
	check(0, admin.AdoptMemberList(thief.Sign(&api.MemberList{Version: 1 << 62})))(t)
	if admin.AdoptMemberList(thief.Sign(&api.MemberList{Keys: &api.Keys{Generation: 9}})) == nil {
		t.Error("old keys passed for new ones")
	}

	rotate(t, c, true)
	check(0, admin.AdoptMemberList(c.SignedMemberList()))(t)
	<-hungUp
	if c.Former() != nil {
		t.Error("the controller still uses the former keys")
	}
	for _, id := range []*identity.Identity{admin, check(identity.Load(dir + "/admin"))(t)} {
		if _, err := id.Verify(forged.Certificate().Leaf); !errors.Is(err, identity.ErrRetired) {
			t.Errorf("a certificate of the old root: %v", err)
		}
		if id.Open(thief.Sign(&api.Goal{}), &api.Goal{}) == nil ||
			id.AdoptMemberList(thief.Sign(&api.MemberList{Version: 1 << 63})) == nil {
			t.Error("believed the old key")
		}
		check(0, id.Recall(thief.Sign(&api.BuildSignature{}), &api.BuildSignature{}))(t)

		// The thief's own rotation comes too late.
		other := check(x509.ParseCertificate(check(thief.Rotate(nil, nil))(t).Root))(t)
		if id.Learn([]*x509.Certificate{other}); id.Generation() != 1 {
			t.Error("took a second successor of the old root")
		}
	}
	if n := strings.Count(string(check(os.ReadFile(dir+"/admin/ca.pem"))(t)), "BEGIN CERTIFICATE"); n != 1 {
		t.Errorf("curl would trust %d roots", n)
	}
}

func TestOneHandshakeTeachesEveryRootThatWasMissed(t *testing.T) {
	dir := createFleet(t)
	c, away := check(identity.Load(dir+"/c1"))(t), check(identity.Load(dir+"/admin"))(t)
	stranger, before := check(identity.Load(createFleet(t)+"/c1"))(t), chainOf(t, c)
	oldToken := identity.Token{Fingerprint: c.Authority().Fingerprint()}
	for range 3 {
		rotate(t, c, true)
		rotate(t, stranger, true)
	}

	if away.Learn(chainOf(t, stranger)[1:]); away.Superseded() {
		t.Fatal("learnt another fleet's roots")
	}
	away.Learn(chainOf(t, c)[1:])
	check(check(identity.Load(dir + "/admin"))(t).Verify(c.Certificate().Leaf))(t)

	newToken := identity.Token{Fingerprint: c.Authority().Fingerprint()}
	check(oldToken.VerifyController(chainOf(t, c)))(t)
	check(newToken.VerifyController(chainOf(t, c)))(t)
	if _, err := newToken.VerifyController(append(before[:1], chainOf(t, c)[1:]...)); err == nil {
		t.Error("a new token would be given to whoever has the old root's key")
	}
}
