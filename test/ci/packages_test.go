package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestAFakeClockIsFoundThroughHelpers(t *testing.T) {
	const source = `package p
func TestDirect(t *T)   { synctest.Test(t, nil) }
func TestIndirect(t *T) { outer(t) }
func TestReal(t *T)     { plain(t) }
func outer(t *T)        { plain(t); rig{}.inner(t); outer(t) }
func (rig) inner(t *T)  { synctest.Test(t, nil) }
func plain(t *T)        {}
`
	dir := t.TempDir()
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "p_test.go"), []byte(source), 0o600))
	pkg, err := readPackage(dir, []string{"p_test.go"})
	testkit.Check(t, err)
	if len(pkg.tests) != 3 {
		t.Fatalf("found %v", pkg.tests)
	}
	for _, test := range pkg.tests {
		if want := test.name != "TestReal"; test.fakeClock != want {
			t.Errorf("%s has a fake clock: %v, want %v", test.name, test.fakeClock, want)
		}
	}
}
