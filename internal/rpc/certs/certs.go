// Package certs makes a cluster's authority and its machines' certificates, and
// reads them.
package certs

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// The files of a machine's folder.
const (
	// AuthorityFile is the authority's certificate. It is no secret: clients need it too.
	AuthorityFile = "ca.crt"
	// NodeFile has the machine's certificate and its key. They share a file so that
	// one rename replaces both.
	NodeFile = "node.pem"
)

// Trusting returns the settings of a client that trusts the authorities in a file.
func Trusting(path string) (*tls.Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: it should be the %s that 'tern certs' made", err, AuthorityFile)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no certificate: it should be the %s that 'tern certs' made", path, AuthorityFile)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}

// Folder is a machine's certificate and the authority behind it. The certificate is
// read again for every new connection, and the authority only once.
type Folder struct {
	Dir string

	trusting *tls.Config
	log      *slog.Logger
	current  atomic.Pointer[tls.Certificate] // The last that was fit for use.

	mu     sync.Mutex // Held from when a change is seen until it is in use.
	seen   *[]byte    // What the file last held, fit or not.
	fit    []byte     // What it held for current.
	unfit  error      // Why what it last held is not in use, or nil.
	needed []string   // The hosts that a certificate must cover: see Require.
}

// Open fails unless the folder holds a certificate that its authority accepts now.
func Open(dir string, log *slog.Logger) (f *Folder, err error) {
	f = &Folder{Dir: dir, log: log}
	if f.trusting, err = Trusting(filepath.Join(dir, AuthorityFile)); err != nil {
		return nil, err
	}
	if _, err := f.reload(); err != nil {
		return nil, fmt.Errorf("%s: %w: give --certs the folder that 'tern certs' made for this machine", filepath.Join(dir, NodeFile), err)
	}
	return f, nil
}

func (f *Folder) reload() (changed bool, _ error) {
	data, err := os.ReadFile(filepath.Join(f.Dir, NodeFile))
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.seen != nil && bytes.Equal(*f.seen, data) {
		return false, nil
	}
	var pair *tls.Certificate
	if f.seen = &data; err == nil {
		pair, err = verify(data, f.trusting.RootCAs, f.needed)
	}
	if f.unfit = err; err == nil {
		f.current.Store(pair)
		f.fit = data
	}
	return true, err
}

// verify takes the content of a NodeFile.
func verify(data []byte, roots *x509.CertPool, hosts []string) (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, err
	}
	chain := x509.NewCertPool()
	chain.AppendCertsFromPEM(data)
	_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: chain})
	for _, host := range hosts {
		err = cmp.Or(err, pair.Leaf.VerifyHostname(host))
	}
	return &pair, err
}

func (f *Folder) certificate() *tls.Certificate {
	if changed, err := f.reload(); err != nil {
		f.log.Error("the certificate's file is of no use: going on with the one before", "folder", f.Dir, "error", err)
	} else if changed {
		f.log.Info("using a new certificate", "expires", f.current.Load().Leaf.NotAfter)
	}
	return f.current.Load()
}

// Kept returns what the file held when it was last fit for use.
func (f *Folder) Kept() []byte {
	f.certificate()
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.fit
}

// Expires returns when the certificate must have been replaced.
func (f *Folder) Expires() time.Time { return f.certificate().Leaf.NotAfter }

// Covers fails unless others who know this machine by that name will accept it.
func (f *Folder) Covers(host string) error { return f.certificate().Leaf.VerifyHostname(host) }

// Require is Covers for a name that the node gives to others. From now on, a certificate that lacks it is not taken up.
func (f *Folder) Require(host string) error {
	f.certificate()
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.current.Load().Leaf.VerifyHostname(host)
	if err == nil {
		f.needed = append(f.needed, host)
	}
	return err
}

// Trouble says why the node could not rejoin its cluster with what is in the folder now, or returns nil.
func (f *Folder) Trouble() error {
	f.certificate()
	f.mu.Lock()
	unfit, inUse := f.unfit, f.fit
	f.mu.Unlock()
	if unfit != nil {
		return fmt.Errorf("%s is of no use (%w)", filepath.Join(f.Dir, NodeFile), unfit)
	}
	authority := filepath.Join(f.Dir, AuthorityFile)
	next, err := Trusting(authority)
	if err == nil {
		_, err = verify(inUse, next.RootCAs, nil)
	}
	if err != nil {
		return fmt.Errorf("%s does not accept the certificate that is in use (%w)", authority, err)
	}
	return nil
}

// Anonymous returns the settings of a caller that shows no certificate.
func (f *Folder) Anonymous() *tls.Config { return f.trusting.Clone() }

// Node returns the settings of a node, whether it calls or is called. A caller need
// not show a certificate, but one that it shows must be good. Without a folder
// there is no TLS, and the result is nil.
func (f *Folder) Node() *tls.Config {
	if f == nil {
		return nil
	}
	config := f.trusting.Clone()
	config.ClientCAs, config.ClientAuth = config.RootCAs, tls.VerifyClientCertIfGiven
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return f.certificate(), nil }
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return f.certificate(), nil }
	return config
}
