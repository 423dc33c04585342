package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/atomicfile"
)

const (
	// AuthorityKeyFile is what makes certificates. No node needs it.
	AuthorityKeyFile = "ca.key"

	// DefaultDays is the longest life that Apple's systems accept of a certificate.
	DefaultDays   = 824
	authorityDays = 20 * 365
	// backdate allows for machines whose clocks are behind.
	backdate = 24 * time.Hour
)

var validHost = regexp.MustCompile(`^[a-zA-Z0-9][-_.a-zA-Z0-9]{0,252}$`)

// loopback is in every certificate.
var loopback = []string{"localhost", "127.0.0.1", "::1"}

// EarlierHosts returns what the last certificate of a machine named beside some hosts and loopback. That is
// the one in the first host's folder, or else the only one that names that host: several may share a balancer's name.
func EarlierHosts(dir string, hosts []string) (others []string) {
	named := hostsIn(filepath.Join(dir, hosts[0]))
	if named == nil {
		machines, _ := os.ReadDir(dir) // Issue says what is wrong with it.
		for _, machine := range machines {
			if its := hostsIn(filepath.Join(dir, machine.Name())); hasHost(its, hosts[0]) && named != nil {
				return nil
			} else if hasHost(its, hosts[0]) {
				named = its
			}
		}
		if hasHost(loopback, hosts[0]) {
			return nil
		}
	}
	return slices.DeleteFunc(named, func(host string) bool { return hasHost(hosts, host) || hasHost(loopback, host) })
}

// hostsIn returns nil if the folder has no certificate.
func hostsIn(machineDir string) []string {
	path := filepath.Join(machineDir, NodeFile)
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil
	}
	hosts := slices.Clone(pair.Leaf.DNSNames)
	for _, ip := range pair.Leaf.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

func hasHost(hosts []string, host string) bool {
	if ip := net.ParseIP(host); ip != nil {
		host = ip.String()
	}
	return slices.ContainsFunc(hosts, func(other string) bool { return strings.EqualFold(other, host) })
}

// Issue makes or renews the folder of a machine that is known by some names and IP
// addresses, within the folder of an authority, which it makes first if need be.
func Issue(dir string, hosts []string, days int) (machineDir string, _ error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Tern node"}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range slices.Concat(hosts, loopback) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if validHost.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return "", fmt.Errorf("bad host %q: give a name or an IP address, without a port", host)
		}
	}
	authorityCert, authorityKey, err := authority(dir)
	if err != nil {
		return "", err
	}
	signer, err := tls.X509KeyPair(authorityCert, authorityKey)
	if err != nil {
		return "", fmt.Errorf("the authority in %s is damaged: %w", dir, err)
	}
	cert, key, err := sign(template, days, &signer)
	if err != nil {
		return "", err
	}
	machineDir = filepath.Join(dir, hosts[0])
	return machineDir, errors.Join(write(machineDir, AuthorityFile, authorityCert, 0o644), write(machineDir, NodeFile, append(cert, key...), 0o600))
}

// authority never replaces one: every certificate that it has made would be void.
func authority(dir string) (cert, key []byte, err error) {
	if cert, err = os.ReadFile(filepath.Join(dir, AuthorityFile)); !errors.Is(err, fs.ErrNotExist) {
		if err == nil {
			key, err = os.ReadFile(filepath.Join(dir, AuthorityKeyFile))
		}
		return cert, key, err
	}
	if _, err := os.Stat(filepath.Join(dir, AuthorityKeyFile)); err == nil {
		return nil, nil, fmt.Errorf("%s has %s but no %s: copy that back from any machine's folder, or delete the key to make a new authority",
			dir, AuthorityKeyFile, AuthorityFile)
	}
	cert, key, err = sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Tern authority " + rand.Text()[:8]}, KeyUsage: x509.KeyUsageCertSign,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, authorityDays, nil)
	if err == nil {
		err = write(dir, AuthorityKeyFile, key, 0o600)
	}
	if err == nil {
		err = write(dir, AuthorityFile, cert, 0o644)
	}
	return cert, key, err
}

// sign returns a new key and its certificate, as PEM. Without a signer, it signs itself.
func sign(template *x509.Certificate, days int, signer *tls.Certificate) (cert, key []byte, _ error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // Browsers take no Ed25519.
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	now := time.Now().UTC()
	template.NotBefore, template.NotAfter = now.Add(-backdate), now.AddDate(0, 0, days)
	if cert, err = x509.CreateCertificate(rand.Reader, template, signer.Leaf, private.Public(), signer.PrivateKey); err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

// write replaces a file at a stroke, since a running node may be reading it.
func write(dir, name string, data []byte, mode fs.FileMode) error {
	if err := atomicfile.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(dir, name), data, mode)
}
