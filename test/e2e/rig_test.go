package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

const rigTable = "rows"

// rig is a cluster to break, with a table whose every acknowledged row is known.
type rig struct {
	testing.TB
	*local.Cluster
	ctx    context.Context
	client *api.Client
	rows   int // Those below this number have been acknowledged.
}

func newRig(t testing.TB, o local.Options) *rig {
	if t, ok := t.(*testing.T); ok {
		t.Parallel()
	}
	o.Dir = t.TempDir()
	return startRig(t, o)
}

// startRig is newRig for a test that chooses its folder, and does not wait for a turn among the parallel ones.
func startRig(t testing.TB, o local.Options) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), 2*timeout)
	t.Cleanup(cancel)
	r := &rig{TB: t, ctx: ctx}
	o.Binary = testkit.Program(t)
	o.MasterArgs = append(o.MasterArgs, "--collect-every=500ms")
	var err error
	r.Cluster, err = local.Start(ctx, o)
	r.must(err)
	t.Cleanup(r.finish)
	r.client, err = r.Connect(ctx)
	r.must(err)
	t.Cleanup(r.client.Close)
	r.createTable()
	return r
}

func (r *rig) createTable() {
	r.rows = 0
	r.must(r.client.CreateTable(r.ctx, api.Schema{Name: rigTable, Families: []api.Family{{Name: "f"}}}, []byte("2"), []byte("4"), []byte("6"), []byte("8")))
}

func (r *rig) finish() {
	for _, n := range r.Nodes {
		_ = r.Kill(n.Name)
		log := r.logOf(n.Name)
		testkit.CheckLog(r, n.Name, log)
		if r.Failed() {
			r.Logf("the log of %s ends:\n%s", n.Name, log[max(0, len(log)-2500):])
		}
	}
	r.Stop()
}

func (r *rig) must(err error) {
	if err != nil {
		r.Helper()
		r.Fatal(err)
	}
}

func (r *rig) node(name string) local.Node {
	return r.Nodes[slices.IndexFunc(r.Nodes, func(n local.Node) bool { return n.Name == name })]
}

func (r *rig) logOf(name string) string {
	log, _ := os.ReadFile(r.node(name).Log)
	return string(log)
}

func (r *rig) kill(names ...string) {
	for _, name := range names {
		r.must(r.Signal(name, syscall.SIGKILL))
	}
	for _, name := range names {
		r.must(r.Kill(name))
	}
}

func (r *rig) signal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		r.must(r.Signal(name, signal))
	}
}

// restart starts all the nodes before it waits for any, since they may need each other.
func (r *rig) restart(names ...string) {
	r.Helper()
	r.relaunch(names...)
	for _, name := range names {
		r.await(name+" is healthy", func() error {
			if code, body := httpGet(r.node(name).HTTP, "/healthz"); code != 200 {
				return fmt.Errorf("%d %s", code, body)
			}
			return nil
		})
	}
}

func (r *rig) names(roles ...local.Role) (names []string) {
	for _, role := range roles {
		for _, n := range r.WithRole(role) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (r *rig) await(what string, try func() error) {
	r.Helper()
	began := time.Now()
	for err := try(); err != nil; err = try() {
		if time.Since(began) > timeout {
			r.Fatalf("waited in vain until %s: %v", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	r.Logf("%s after %.1f s", what, time.Since(began).Seconds())
	testkit.NoteIfClose(r, began, timeout)
}

// rowKey deals rows out to all tablets.
func rowKey(i int) []byte { return fmt.Appendf(nil, "%d-%09d", i%10, i) }

// rowValue has 1,000 bytes that do not compress.
func rowValue(i int) []byte {
	value := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8), byte(i >> 16), byte(i >> 24)}).Read(value)
	return value
}

func (r *rig) writeRows(ctx context.Context, from, count int) error {
	var batch api.Batch
	for i := from; i < from+count; i++ {
		batch.Put(rowKey(i), "f", nil, 1000, rowValue(i))
	}
	return r.client.Table(rigTable).Write(ctx, &batch)
}

func (r *rig) tryWrite(ctx context.Context, count int) error {
	err := r.writeRows(ctx, r.rows, count)
	if err == nil {
		r.rows += count
	}
	return err
}

// write adds rows. It tries again after a failure, since a row is always the same.
func (r *rig) write(count int) {
	r.Helper()
	for ; count > 0; count -= 500 {
		if r.tryWrite(r.ctx, min(count, 500)) != nil {
			r.await("a write goes through", func() error { return r.tryWrite(r.ctx, min(count, 500)) })
		}
	}
}

// store adds a megabyte of rows at a time, each in files of its own.
func (r *rig) store(megabytes int) {
	r.Helper()
	for range megabytes {
		r.write(1000)
		r.must(r.client.Flush(r.ctx, rigTable))
	}
}

// load writes in the background until stop is called, and tells how many writes failed.
func (r *rig) load() (stop func() (failed int)) {
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	failed := 0
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if r.tryWrite(r.ctx, 20) != nil {
				failed++
			}
		}
	})
	r.Cleanup(cancel)
	return func() int {
		cancel()
		running.Wait()
		return failed
	}
}

// readAll fails the test on a wrong answer, and returns an error for no answer.
func (r *rig) readAll(ctx context.Context) error {
	r.Helper()
	found := 0
	for row, err := range r.client.Table(rigTable).Scan(ctx, api.All()) {
		if err != nil {
			return err
		}
		var i int
		_, _ = fmt.Sscanf(string(row.Key[2:]), "%d", &i)
		if value, _ := row.Value("f", nil); !bytes.Equal(value, rowValue(i)) {
			r.Fatalf("row %s has the wrong value", row.Key)
		}
		if i < r.rows {
			found++
		}
	}
	if found != r.rows {
		r.Fatalf("%d rows were acknowledged, and %d are there", r.rows, found)
	}
	return nil
}

// peek leaves a scan after its first row, as a program may that has found what it wanted.
func (r *rig) peek(ctx context.Context) error {
	for _, err := range r.client.Table(rigTable).Scan(ctx, api.All()) {
		return err
	}
	return nil
}

func (r *rig) verify() {
	r.Helper()
	r.await("all rows are read", func() error { return r.readAll(r.ctx) })
}

func (r *rig) problems() (string, error) {
	report, err := r.client.Check(r.ctx)
	if err != nil {
		return "", err
	}
	return strings.Join(report.Problems, "\n"), nil
}

func (r *rig) awaitSound() {
	r.Helper()
	r.await("check passes", func() error {
		problems, err := r.problems()
		if problems != "" {
			return fmt.Errorf("%s", problems)
		}
		return err
	})
}

func lacks(text string, phrases []string) error {
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			return fmt.Errorf("%q is not in:\n%s", phrase, text)
		}
	}
	return nil
}

func (r *rig) awaitProblem(phrases ...string) {
	r.Helper()
	r.await(fmt.Sprintf("check says %q", phrases), func() error {
		problems, _ := r.problems()
		return lacks(problems, phrases)
	})
}

func (r *rig) status() (status *api.Status) {
	r.Helper()
	status, err := r.client.Status(r.ctx)
	r.must(err)
	return status
}

func (r *rig) awaitNote(phrases ...string) {
	r.Helper()
	r.await(fmt.Sprintf("status says %q", phrases), func() error { return lacks(strings.Join(r.status().Notes, "\n"), phrases) })
}

// filesOf returns the size of each file in a node's folder whose name has a suffix.
func (r *rig) filesOf(name, suffix string) map[string]int64 {
	found := map[string]int64{}
	_ = filepath.WalkDir(r.node(name).Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasSuffix(path, suffix) {
			if info, err := entry.Info(); err == nil { // Or else it has just been deleted.
				found[path] = info.Size()
			}
		}
		return nil
	})
	return found
}

func (r *rig) sortedBytes(name string) (total int64) {
	for _, size := range r.filesOf(name, ".sorted") {
		total += size
	}
	return total
}

// harm rewrites in place each file of a node whose name has a suffix.
func (r *rig) harm(name, suffix string, change func([]byte) []byte) {
	for path := range r.filesOf(name, suffix) {
		data, err := os.ReadFile(path)
		f, opening := os.OpenFile(path, os.O_WRONLY, 0)
		if err == nil && opening == nil {
			data = change(data)
			_, err = f.Write(data)
			r.must(err)
			r.must(f.Truncate(int64(len(data))))
			r.must(f.Close())
		}
	}
}

// flipBits flips one bit in every 512 bytes. An empty file gains a byte.
func flipBits(data []byte) []byte {
	if len(data) == 0 {
		return []byte{1}
	}
	for at := min(40, len(data)-1); at < len(data); at += 512 {
		data[at] ^= 4
	}
	return data
}

func cutShort(data []byte) []byte { return data[:min(len(data)/2, 5000)] }

// copyFolder returns a function that puts a node's folder back as it is now.
func (r *rig) copyFolder(name string) (rollBack func()) {
	dir, old := r.node(name).Dir, filepath.Join(r.TempDir(), "old")
	r.await("the folder of "+name+" is copied", func() error { // A file may go meanwhile.
		r.must(os.RemoveAll(old))
		return os.CopyFS(old, os.DirFS(dir))
	})
	return func() {
		r.must(os.RemoveAll(dir))
		r.must(os.Rename(old, dir))
	}
}

// keepingBirth rolls a store's folder back as a snapshot of its disk would: the file by whose birth it knows a copy stays the same file.
func (r *rig) keepingBirth(name string, rollBack func()) {
	seen := func() string {
		paths, err := filepath.Glob(filepath.Join(r.node(name).Dir, "data", "seen.*"))
		if r.must(err); len(paths) != 1 {
			r.Fatalf("%s has these records of what it has seen: %v", name, paths)
		}
		return paths[0]
	}
	kept := filepath.Join(r.TempDir(), "seen")
	r.must(os.Rename(seen(), kept))
	rollBack()
	r.must(os.Rename(kept, seen()))
}

// count returns the number that a store keeps on its disk.
func (r *rig) count(name string) (count int) {
	for path := range r.filesOf(name, "") {
		_, _ = fmt.Sscanf(filepath.Base(path), "count.%d", &count)
	}
	return count
}

// relaunch is restart for nodes that may have to wait for others before they serve.
func (r *rig) relaunch(names ...string) {
	ended, cancel := context.WithCancel(r.ctx)
	cancel()
	for _, name := range names {
		_ = r.Restart(ended, name)
	}
}
