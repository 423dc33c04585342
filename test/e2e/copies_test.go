package e2e

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// backup runs a subcommand of tern backup, with a bucket's keys.
func (r *rig) backup(t *testing.T, args ...string) *process {
	return start(t, t.TempDir(), s3test.Env(), slices.Concat([]string{binary(t), "--cluster", r.ManifestPath(), "backup"}, args)...)
}

// destroy leaves nothing of a cluster: no node, no etcd, no certificate and no file.
func (r *rig) destroy(store *s3test.Server) {
	r.kill(r.names(local.Server, local.Store, local.Master)...)
	r.Stop()
	r.must(os.RemoveAll(r.Dir))
	r.must(os.RemoveAll(filepath.Join(store.Dir, "files")))
}

// another starts one more cluster in a test, and expects the same rows of it.
func (r *rig) another(o local.Options) *rig {
	next := newRig(struct{ testing.TB }{r.TB}, o)
	next.must(next.client.DropTable(next.ctx, rigTable))
	next.rows = r.rows
	return next
}

func TestABackupInAFolderOutlivesASecuredClusterAndItsBucket(t *testing.T) {
	store, place := s3test.Start(t), filepath.Join(t.TempDir(), "safe", "monday")
	old := newRig(t, local.Options{Secure: true, Bucket: store.URL + "/files"})
	old.store(3)
	old.write(1000) // These are only in the log.
	old.backup(t, "create", rigTable, "monday").succeeds()
	old.must(old.writeRows(old.ctx, old.rows, 100))

	token := decode[struct{ Token string }](t, tern(t, "--cluster", old.ManifestPath(), "token", "create", "weak", "--read", "*", "--json").succeeds())
	start(t, t.TempDir(), []string{"TERN_TOKEN=" + token.Token}, binary(t), "--cluster", old.ManifestPath(), "backup", "copy-out", "monday", place).fails("admin")
	old.backup(t, "copy-out", "tuesday", place).fails("no backup")
	contains(t, "copy-out", old.backup(t, "copy-out", "monday", place).succeeds(), "4,000 cells")
	old.destroy(store)

	contains(t, "verify", tern(t, "backup", "verify", place).succeeds(), "sound", "4,000 cells")
	fresh := old.another(local.Options{Secure: true, Servers: 2})
	fresh.backup(t, "copy-in", filepath.Dir(place), rigTable).fails("no complete copy")
	contains(t, "copy-in", fresh.backup(t, "copy-in", place, rigTable).succeeds(), "4,000 cells")
	fresh.verify()
	fresh.awaitSound()
	if row, err := fresh.client.Table(rigTable).Get(fresh.ctx, rowKey(old.rows)); err != nil || len(row.Cells) > 0 {
		t.Errorf("a row from after the backup: %v, %v", row, err)
	}
}

func TestABackupInABucketOutlivesItsClusterThoughBothCopiesAreKilled(t *testing.T) {
	store := s3test.Start(t)
	place := store.URL + "/monday"
	old := newRig(t, local.Options{})
	old.store(4)
	old.backup(t, "create", rigTable, "monday").succeeds()

	// killAtThirdTablet ends a run when it comes to the data of that tablet. The next
	// run must not do the second again, and must wait out a failure at the fourth.
	killAtThirdTablet := func(r *rig, args ...string) {
		reached := make(chan struct{})
		reach := sync.OnceFunc(func() { close(reached) })
		store.Set(func(w http.ResponseWriter, request *http.Request, pass func(http.ResponseWriter)) {
			if strings.Contains(request.URL.Path, "/2/") && !strings.HasSuffix(request.URL.Path, "index") {
				reach()
				s3test.Drop(w, request, pass)
			}
			pass(w)
		})
		p := r.backup(t, append(args, "--workers", "1")...)
		select {
		case <-reached:
		case <-p.Done:
			t.Fatalf("%v ended:\n%s", p, &p.Stderr)
		}
		p.Kill()
		var refusals atomic.Int32
		store.Set(func(w http.ResponseWriter, request *http.Request, pass func(http.ResponseWriter)) {
			verifying := args[0] == "copy-out" && request.Method == http.MethodGet // It reads through what it finds.
			if strings.Contains(request.URL.Path, "/1/") && !strings.HasSuffix(request.URL.Path, "index") && !verifying {
				t.Errorf("%s %s is done a second time", request.Method, request.URL.Path)
			}
			if strings.Contains(request.URL.Path, "/3/") && refusals.Add(1) <= 6 { // More than one request's attempts.
				s3test.Overloaded(w, request, pass)
				return
			}
			pass(w)
		})
	}
	killAtThirdTablet(old, "copy-out", "monday", place)
	old.backup(t, "verify", place).fails("no complete copy")
	old.backup(t, "copy-out", "monday", place).succeeds()
	store.Set(nil)
	old.destroy(store)

	fresh := old.another(local.Options{Bucket: store.URL + "/files"})
	killAtThirdTablet(fresh, "copy-in", place, rigTable)
	pieces := slices.DeleteFunc(slices.Sorted(maps.Keys(store.Files(""))), func(path string) bool { return !strings.Contains(path, "/4/") || strings.HasSuffix(path, "index") })
	sound, err := os.ReadFile(pieces[0])
	must(t, err)
	must(t, os.WriteFile(pieces[0], flipBits(slices.Clone(sound)), 0o644))
	fresh.backup(t, "copy-in", place, rigTable).fails("the copy is damaged", filepath.Base(pieces[0]))
	tern(t, "--cluster", fresh.ManifestPath(), "scan", rigTable).fails("no table")
	must(t, os.WriteFile(pieces[0], sound, 0o644))
	fresh.backup(t, "copy-in", place, rigTable).succeeds()
	fresh.verify()
	fresh.awaitOnlyRows(store)
	fresh.awaitSound()
}
