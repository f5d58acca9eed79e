package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// The files of an identity's folder. The first three are what curl needs. The certificate is written last, so a folder
// that has one is whole.
const (
	KeyFile         = "key.pem"
	RootsFile       = "ca.pem"
	CertificateFile = "cert.pem" // with a host's proof key, which changes with it
	memberListFile  = "roster.pem"
	authorityFile   = "authority.pem" // controllers only; later keys come encrypted in the member list
)

// The types of their PEM blocks.
const (
	keyBlock         = "PRIVATE KEY"
	certificateBlock = "CERTIFICATE"
	proofKeyBlock    = "FLEETWAVE PROOF KEY"
	memberListBlock  = "FLEETWAVE MEMBER LIST"
	retiredBlock     = "FLEETWAVE RETIRED ROOT" // which curl passes over
	formerBlock      = "FLEETWAVE FORMER KEYS"
	recoveryKeyBlock = "FLEETWAVE RECOVERY KEY"
	renewalBlock     = "FLEETWAVE SESSION RENEWAL"
	secretBlock      = "FLEETWAVE SECRET"
)

// ErrNotEnrolled means that a folder has no certificate yet.
var ErrNotEnrolled = errors.New("no credentials")

// Load reads an identity from its folder, and keeps later changes there.
func Load(dir string) (*Identity, error) {
	if _, err := os.Stat(filepath.Join(dir, CertificateFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s", ErrNotEnrolled, dir)
	}
	id, err := load(dir)
	if err != nil && HoldsSession(dir) { // A login may be replacing it.
		defer lockFolder(dir)()
		id, err = load(dir)
	}
	if err != nil {
		return nil, fmt.Errorf("loading the credentials in %s: %w", dir, err)
	}
	return id, nil
}

func load(dir string) (*Identity, error) {
	r := &folderReader{dir: dir}
	key, roots := r.key(KeyFile), r.roots()
	c := &api.Credentials{
		Certificate: r.block(CertificateFile, certificateBlock),
		ProofKey:    slices.Concat(r.blocks(CertificateFile, proofKeyBlock)...),
		Renewal:     slices.Concat(r.blocks(CertificateFile, renewalBlock)...),
		MemberList:  &api.Signed{},
	}
	r.note(memberListFile, proto.Unmarshal(r.block(memberListFile, memberListBlock), c.MemberList))
	if r.err != nil {
		return nil, r.err
	}
	id, err := New(key, roots, c)
	if err != nil {
		return nil, err
	}
	id.dir = dir
	if id.Node().Role != api.Role_ROLE_CONTROLLER || id.Authority() != nil {
		return id, nil
	}

	fleetKey, secret := r.key(authorityFile), r.block(authorityFile, secretBlock)
	if r.err != nil {
		return nil, r.err
	}
	a, err := unpack(slices.Concat(fleetKey.Seed(), secret, slices.Concat(r.blocks(authorityFile, formerBlock)...)), roots)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", authorityFile, err)
	}
	id.authority.Store(a)
	return id, nil
}

// KeepKey returns the private key in a folder, creating both if necessary. A node saves its key before it enrols, so
// that a retry asks for a certificate for the same key.
func KeepKey(dir string) (ed25519.PrivateKey, error) {
	r := &folderReader{dir: dir}
	if key := r.key(KeyFile); !errors.Is(r.err, fs.ErrNotExist) {
		return key, r.err
	}
	key := NewKey()
	return key, errors.Join(makePrivate(dir), writePEM(dir, KeyFile, encodeKey(key)))
}

// SaveTo gives an identity that lives in memory a folder. Call it before sharing the identity.
func (id *Identity) SaveTo(dir string) error {
	if id.SignedMemberList() == nil {
		return errors.New("credentials without a member list are of no use: the node could not find its controllers")
	}
	if err := makePrivate(dir); err != nil {
		return err
	}
	id.dir = dir
	err := errors.Join(writePEM(dir, KeyFile, encodeKey(id.key)), id.saveRoots(), id.saveMemberList(id.SignedMemberList()))
	if a := id.Authority(); a != nil && err == nil {
		blocks := []*pem.Block{encodeKey(a.key), {Type: secretBlock, Bytes: a.secret}}
		if former := id.Former(); former != nil {
			blocks = append(blocks, &pem.Block{Type: formerBlock, Bytes: former.pack()})
		}
		err = writePEM(dir, authorityFile, blocks...)
	}
	if err != nil {
		return err
	}
	return id.saveHolder(id.holder.Load())
}

func (id *Identity) saveRoots() error {
	if id.dir == "" {
		return nil
	}
	var blocks []*pem.Block
	for generation, root := range slices.Backward(*id.roots.Load()) {
		block := &pem.Block{Type: certificateBlock, Bytes: root.Raw}
		if uint32(generation) < id.oldestTrusted() {
			block.Type = retiredBlock
		}
		blocks = append(blocks, block)
	}
	return writePEM(id.dir, RootsFile, blocks...)
}

func (id *Identity) saveHolder(h *holder) error {
	if id.dir == "" || h.node.Session != nil && !id.folderHasItsKey() {
		return nil
	}
	if h.node.Generation > 0 {
		// A certificate on disk without its root would keep the node from starting.
		if err := id.saveRoots(); err != nil {
			return err
		}
	}
	blocks := []*pem.Block{{Type: certificateBlock, Bytes: h.chain.Certificate[0]}}
	if len(h.proofKey) > 0 {
		blocks = append(blocks, &pem.Block{Type: proofKeyBlock, Bytes: h.proofKey})
	}
	if len(h.renewal) > 0 {
		blocks = append(blocks, &pem.Block{Type: renewalBlock, Bytes: h.renewal})
	}
	return writePEM(id.dir, CertificateFile, blocks...)
}

func (id *Identity) saveMemberList(signed *api.Signed) error {
	if id.dir == "" {
		return nil
	}
	return writePEM(id.dir, memberListFile, &pem.Block{Type: memberListBlock, Bytes: must(proto.Marshal(signed))})
}

func makePrivate(dir string) error {
	if err := atomicfile.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return os.Chmod(dir, 0o700)
}

func encodeKey(key ed25519.PrivateKey) *pem.Block {
	return &pem.Block{Type: keyBlock, Bytes: must(x509.MarshalPKCS8PrivateKey(key))}
}

func writePEM(dir, name string, blocks ...*pem.Block) error {
	var text []byte
	for _, block := range blocks {
		text = append(text, pem.EncodeToMemory(block)...)
	}
	return atomicfile.WriteFile(filepath.Join(dir, name), text, 0o600)
}

// A folderReader remembers its first error.
type folderReader struct {
	dir string
	err error
}

func (r *folderReader) note(name string, err error) {
	if r.err == nil && err != nil {
		r.err = fmt.Errorf("%s: %w", name, err)
	}
}

func (r *folderReader) blocks(name, kind string) (found [][]byte) {
	text, err := os.ReadFile(filepath.Join(r.dir, name))
	r.note(name, err)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == kind {
			found = append(found, block.Bytes)
		}
	}
	return found
}

func (r *folderReader) block(name, kind string) []byte {
	found := r.blocks(name, kind)
	if len(found) == 0 {
		r.note(name, fmt.Errorf("it holds no %s", kind))
		return nil
	}
	return found[0]
}

func (r *folderReader) key(name string) ed25519.PrivateKey {
	parsed, err := x509.ParsePKCS8PrivateKey(r.block(name, keyBlock))
	r.note(name, err)
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		r.note(name, errors.New("it is not an Ed25519 key"))
	}
	return key
}

func (r *folderReader) roots() rootChain {
	roots, err := parseRootChain(append(r.blocks(RootsFile, certificateBlock), r.blocks(RootsFile, retiredBlock)...))
	r.note(RootsFile, err)
	return roots
}
