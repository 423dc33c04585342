package local

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/atomicfile"
	"github.com/terntables/tern/internal/rpc/certs"
)

// What a secure cluster keeps in its folder. All its nodes are on one machine, and
// so share a certificate.
const (
	certsName   = "certs"
	machineName = "localhost"
	tokenName   = "admin.token"
)

func machineCerts(dir string) string { return filepath.Join(dir, certsName, machineName) }

// issueCerts renews the certificate at every start.
func (c *Cluster) issueCerts() error {
	c.CA = filepath.Join(c.Dir, certsName, certs.AuthorityFile)
	dir, err := certs.Issue(filepath.Dir(c.CA), []string{machineName}, certs.DefaultDays)
	if err == nil {
		c.certs, err = certs.Open(dir, c.log)
	}
	return err
}

// AsNode returns the credentials of the cluster's nodes, which may make any call.
func (c *Cluster) AsNode() tern.Credentials { return tern.Credentials{TLS: c.certs.Node()} }

// issueToken makes an admin's token, unless the folder has one.
func (c *Cluster) issueToken(ctx context.Context) error {
	c.TokenFile = filepath.Join(c.Dir, tokenName)
	if _, err := os.Stat(c.TokenFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	client, err := c.AsNode().Connect(ctx, c.Seeds()...)
	if err != nil {
		return err
	}
	defer client.Close()
	secret, err := client.CreateToken(ctx, time.Now().UTC().Format("up-20060102-150405"), tern.Grants{Admin: []string{tern.AllTables}})
	if err != nil {
		return err
	}
	return atomicfile.Write(c.TokenFile, []byte(secret+"\n"), 0o600)
}

// Credentials returns those of the cluster's admin, or as much of them as this user
// may read. They are empty unless the cluster is secure.
func (m *Manifest) Credentials() (c tern.Credentials, err error) {
	if m.CA == "" {
		return c, nil
	}
	token, _ := os.ReadFile(m.TokenFile) // The cluster will say that it wants one.
	c.Token = strings.TrimSpace(string(token))
	c.TLS, err = certs.Trusting(m.CA)
	return c, err
}

// Connect returns a client of the cluster that has those credentials.
func (m *Manifest) Connect(ctx context.Context) (*tern.Client, error) {
	c, err := m.Credentials()
	if err != nil {
		return nil, err
	}
	return c.Connect(ctx, m.Seeds()...)
}
