package identity

import (
	"crypto/x509"
	"encoding/pem"
	"os"

	"github.com/fleetwave/fleetwave/internal/support/filelock"
)

// A new session replaces both the key and the certificate of a folder that other commands may be using. So it holds the folder's lock
// meanwhile, and writes the certificate first, by which a later login knows that it may replace whatever a killed one has left.

// SaveSessionTo is SaveTo for a session.
func (id *Identity) SaveSessionTo(dir string) error {
	if err := makePrivate(dir); err != nil {
		return err
	}
	defer lockFolder(dir)()
	if err := writePEM(dir, CertificateFile, &pem.Block{Type: certificateBlock, Bytes: id.Certificate().Certificate[0]}); err != nil {
		return err
	}
	return id.SaveTo(dir)
}

// HoldsSession reports whether a folder has a session's certificate, even if the rest does not match it.
func HoldsSession(dir string) bool {
	cert, err := x509.ParseCertificate((&folderReader{dir: dir}).block(CertificateFile, certificateBlock))
	if err != nil {
		return false
	}
	node, _ := PeerOf(cert)
	return node.GetSession() != nil
}

// lockFolder waits for a folder's lock. A file system that has no locks does without.
func lockFolder(dir string) (unlock func() error) {
	folder, err := os.Open(dir)
	if err == nil {
		_ = filelock.Lock(folder)
	}
	return folder.Close
}
