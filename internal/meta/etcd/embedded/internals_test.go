package embedded

import (
	"os"
	"regexp"
	"testing"
)

// If this fails, read internals.go against the new source of etcd, run this package's tests with TERN_SLOW=1, and then change the versions here.
// Package offline reads etcd's files by their present layout, too.
func TestEtcdIsTheVersionThatTheTricksWereCheckedWith(t *testing.T) {
	required, err := os.ReadFile("../../../../go.mod")
	must(t, err)
	for module, version := range map[string]string{"go.etcd.io/etcd/server/v3": "v3.7.5", "go.etcd.io/raft/v3": "v3.7.0"} {
		if found := regexp.MustCompile(module+` (v\S+)`).FindAllSubmatch(required, -1); len(found) != 1 || string(found[0][1]) != version {
			t.Errorf("go.mod has %q, and internals.go was checked with %s %s", found, module, version)
		}
	}
}
