package e2e

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	api "github.com/terntables/tern"
)

// The second cluster has the first one's addresses, and a table with the same name.
func TestAClientTakesNoAnswerFromAnotherClusterAtTheSameAddresses(t *testing.T) {
	t.Parallel()
	first := up(t, t.TempDir(), "--servers", "1")
	first.run("table create t f")
	client, err := api.Connect(t.Context(), first.node("master-1").Addr, first.node("server-1").Addr)
	must(t, err)
	defer client.Close()
	put := func(limit time.Duration, row string) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		return client.Table("t").Apply(ctx, []byte(row), api.Put("f", nil, 1000, []byte("v")))
	}
	must(t, put(timeout, "before"))
	first.up.stops(syscall.SIGTERM)

	dir := t.TempDir()
	layout, err := os.ReadFile(filepath.Join(first.dir, "layout.json"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "layout.json"), layout, 0o600))
	second := up(t, dir)
	equal(t, "the second cluster's server", second.node("server-1").Addr, first.node("server-1").Addr)
	second.run("table create t f")
	if err := put(3*time.Second, "astray"); err == nil {
		t.Error("the second cluster has acknowledged a write that was meant for the first")
	}
	equal(t, "the second cluster's rows", second.run("scan t --json"), "")
	second.up.stops(syscall.SIGTERM)

	again := up(t, first.dir)
	must(t, put(timeout, "after"))
	contains(t, "the first cluster's rows", again.run("scan t"), "before", "after")
}
