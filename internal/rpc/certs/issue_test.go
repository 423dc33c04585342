package certs

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// The certificate is what clients are given, so it may be moved by mistake. The key has no copy.
func TestAnAuthoritysKeyOutlivesItsCertificate(t *testing.T) {
	dir := t.TempDir()
	_, err := Issue(dir, []string{"a"}, DefaultDays)
	testkit.Check(t, err)
	before, err := os.ReadFile(filepath.Join(dir, AuthorityKeyFile))
	testkit.Check(t, err)
	testkit.Check(t, os.Remove(filepath.Join(dir, AuthorityFile)))

	_, err = Issue(dir, []string{"b"}, DefaultDays)
	if after, _ := os.ReadFile(filepath.Join(dir, AuthorityKeyFile)); err == nil || !bytes.Equal(before, after) {
		t.Errorf("the key is the same: %t; the error: %v", bytes.Equal(before, after), err)
	}
}
