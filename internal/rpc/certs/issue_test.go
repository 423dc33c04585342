package certs

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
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

func TestARenewalFindsAMachinesEarlierNames(t *testing.T) {
	dir := t.TempDir()
	for _, machine := range []string{"db1,10.0.0.1,all", "db2,10.0.0.2,all"} {
		_, err := Issue(dir, strings.Split(machine, ","), DefaultDays)
		testkit.Check(t, err)
	}
	for given, want := range map[string]string{"db1": "all,10.0.0.1", "10.0.0.2,ALL": "db2", "all": "", "db3,all": "", "localhost": ""} {
		if got := strings.Join(EarlierHosts(dir, strings.Split(given, ",")), ","); got != want {
			t.Errorf("%s also had %q, not %q", given, want, got)
		}
	}
}

func TestACertificateThatLacksTheNodesAddressIsNotTakenUp(t *testing.T) {
	dir := t.TempDir()
	machine, err := Issue(dir, []string{"db1", "10.0.0.1"}, DefaultDays)
	testkit.Check(t, err)
	folder, err := Open(machine, slog.New(slog.DiscardHandler))
	testkit.Check(t, err)
	testkit.Check(t, errors.Join(folder.Require("10.0.0.1"), folder.Trouble()))
	_, err = Issue(dir, []string{"db1"}, DefaultDays)
	testkit.Check(t, errors.Join(err, folder.Covers("10.0.0.1")))
	if why := folder.Trouble(); why == nil || !strings.Contains(why.Error(), "10.0.0.1") {
		t.Errorf("the trouble is %v", why)
	}
}
