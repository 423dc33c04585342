package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

func newBucketRig(t testing.TB, o local.Options) (*rig, *s3test.Server) {
	store := s3test.Start(t)
	o.Bucket = store.URL + "/a/prefix"
	return newRig(t, o), store
}

func bytesIn(store *s3test.Server) (total int64) {
	for _, size := range store.Files(".sorted") {
		total += size
	}
	return total
}

// awaitOnlyRows waits until the bucket holds each row once, and nothing else.
func (r *rig) awaitOnlyRows(store *s3test.Server) {
	r.Helper()
	settings, err := r.client.Settings(r.ctx)
	r.must(err)
	settings.Automatic = false // A tablet that moved now would leave a dead slice in a live file.
	r.must(r.client.SetSettings(r.ctx, settings))
	r.await("the table is compacted", func() error { return r.client.Compact(r.ctx, rigTable) })
	r.await("the bucket has only what is needed", func() error {
		if got, want := bytesIn(store), int64(r.rows*1000); got < want || got > want*11/10 {
			return fmt.Errorf("it has %d bytes for %d rows", got, r.rows)
		}
		return nil
	})
}

func TestSortedFilesLiveInTheBucket(t *testing.T) {
	r, store := newBucketRig(t, local.Options{})
	r.store(6)
	contains(t, "status", tern(t, "--cluster", r.ManifestPath(), "status").succeeds(), store.URL)
	r.awaitOnlyRows(store)
	if onNode := r.sortedBytes("store-1"); onNode > 100_000 {
		t.Errorf("a storage node has %d bytes of sorted files, too many for the catalog's", onNode)
	}
	r.write(1000)
	all := r.names(local.Master, local.Store, local.Server)
	r.kill(all...)
	r.restart(all...)
	r.verify()
	r.awaitSound()
	r.awaitOnlyRows(store)

	paths := slices.Sorted(maps.Keys(store.Files(".sorted")))
	sound, err := os.ReadFile(paths[0])
	r.must(err)
	for _, harm := range []func() error{
		func() error { return os.WriteFile(paths[0], flipBits(bytes.Clone(sound)), 0o644) },
		func() error { return os.WriteFile(paths[0], cutShort(sound), 0o644) },
		func() error { return os.Remove(paths[0]) },
	} {
		r.must(harm())
		r.awaitProblem(filepath.Base(paths[0])+" in the bucket is damaged or missing", "reads of the keys")
	}
	r.must(os.WriteFile(paths[0], flipBits(bytes.Clone(sound)), 0o644))
	servers := r.names(local.Server)
	r.kill(servers...) // They forget what they have cached.
	r.restart(servers...)
	r.await("a read fails", func() error {
		ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
		defer cancel()
		return lacks(fmt.Sprint(r.readAll(ctx)), []string{filepath.Base(paths[0]), "sound bytes"})
	})
	r.must(os.WriteFile(paths[0], sound, 0o644))
	r.verify()
	r.awaitSound()

	r.must(r.client.DropTable(r.ctx, rigTable))
	eventually(t, "the bucket is empty", func() bool { return bytesIn(store) == 0 })
	for _, n := range r.Nodes {
		if strings.Contains(r.logOf(n.Name)+strings.Join(n.Argv, " "), s3test.Secret) {
			t.Errorf("%s has shown the secret key", n.Name)
		}
	}
}

func TestWhatWasJustFlushedIsScannedWithoutTheBucket(t *testing.T) {
	r, store := newBucketRig(t, local.Options{Servers: 1})
	r.write(20_000) // Each section has several partitions.
	r.must(r.client.Flush(r.ctx, rigTable))
	store.Set(s3test.Drop)
	ctx, cancel := context.WithTimeout(r.ctx, timeout/4)
	defer cancel()
	r.must(r.readAll(ctx))
}

func TestTheBucketIsAFactOfTheCluster(t *testing.T) {
	store := s3test.Start(t)
	r := newRig(t, local.Options{})
	r.store(2)
	r.kill("master-1")
	master := func(env []string, flags ...string) *process {
		return start(t, t.TempDir(), env, slices.Concat(r.node("master-1").Argv, flags)...)
	}
	master(s3test.Env(), "--bucket", store.URL+"-misspelt").fails("must exist", "-misspelt")
	master(nil, "--bucket", store.URL).fails("AWS_ACCESS_KEY_ID")
	master(s3test.Env(), "--bucket", store.URL).becomesHealthy(r.node("master-1").HTTP).Kill()
	master(s3test.Env(), "--bucket", store.URL+"/elsewhere").fails("cannot change", store.URL)

	// Files move there as they are rewritten, though no node now has the flag.
	r.restart(r.names(local.Server, local.Master)...)
	r.verify()
	r.awaitOnlyRows(store)
	eventually(t, "the storage nodes are rid of them", func() bool { return r.sortedBytes("store-1") < 100_000 })
	r.awaitSound()
}

func TestTwoClustersShareABucket(t *testing.T) {
	one, store := newBucketRig(t, local.Options{Servers: 1})
	other := newRig(struct{ testing.TB }{t}, local.Options{Servers: 1, Bucket: store.URL + "/a/prefix"})
	one.store(3)
	other.store(1)
	one.must(one.client.Compact(one.ctx, rigTable))
	other.must(other.client.DropTable(other.ctx, rigTable))
	one.awaitOnlyRows(store) // Both collectors have been at work.
	one.restart("server-1")
	one.verify()
	one.awaitSound()
}

func TestWritersArePushedBackWhileTheBucketIsAway(t *testing.T) {
	t.Parallel()
	const budget = 4 << 20
	for _, name := range []string{"hanging", "refusing", "mute"} {
		t.Run(name, func(t *testing.T) {
			r, store := newBucketRig(t, local.Options{Servers: 2, ServerArgs: []string{"--buffer-bytes=4MiB", "--log-bytes=4MiB"}})
			r.store(2)
			store.Set(map[string]s3test.Fault{"hanging": store.Hang, "refusing": s3test.Overloaded, "mute": s3test.Mute}[name])
			write := func() error {
				ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
				defer cancel()
				return r.tryWrite(ctx, 100)
			}
			for before := r.rows; !strings.Contains(fmt.Sprint(write()), "faster than it can store"); {
				if r.rows-before > 3*budget/1000 || r.ctx.Err() != nil {
					t.Fatalf("%d rows were taken, and no write was pushed back", r.rows-before)
				}
			}
			r.awaitNote("trouble flushing", store.URL)
			r.awaitProblem("not all files in the bucket could be read")
			for _, s := range r.status().Servers {
				if s.BufferBytes > 2*budget || s.LogBytes > 2*budget {
					t.Errorf("%s has %d bytes in buffers, and %d of log", s.Name, s.BufferBytes, s.LogBytes)
				}
			}

			// Neither the catalog nor a recovery needs the bucket.
			r.kill("server-1", "server-2")
			r.restart("server-1", "server-2")
			r.await("a write goes through", write)

			store.Set(nil)
			r.write(5 * budget / 1000)
			r.verify()
			r.awaitSound()
			r.awaitOnlyRows(store)
		})
	}
}

// The servers have yet to find out that the store hangs. What does not need it must not
// wait for that, and so has to be over before the store's first request has timed out.
const beforeTheStoreTimesOut = 4 * time.Second

func TestReadsThatWaitForTheBucketLeaveRoomForOthers(t *testing.T) {
	testkit.OwnCores(t)
	const crowd = 300 // More than a server has places.
	// Not in parallel: a gateway that is kept from its cores takes every read for one that has stalled.
	r, store := newBucketRig(struct{ testing.TB }{t}, local.Options{Servers: 1})
	r.store(1)
	r.must(r.client.CreateTable(r.ctx, api.Schema{Name: "fresh", Families: []api.Family{{Name: "f"}}}))
	r.kill("server-1") // It forgets what it has cached.
	r.restart("server-1")
	cold, fresh := r.client.Table(rigTable), r.client.Table("fresh")
	r.await("the server is back", func() error {
		return errors.Join(fresh.Put(r.ctx, []byte("k"), "f", nil, nil), r.tryWrite(r.ctx, 10))
	})

	gateway := pb.NewBigtableClient(r.gatewayOf(r.node("server-1"), api.Credentials{}))
	readAtGateway := func(ctx context.Context, table string, key []byte) error {
		return backoff.Until(ctx, func() error { // As Google's clients do.
			rows, err := gateway.ReadRows(ctx, &pb.ReadRowsRequest{TableName: "projects/p/instances/i/tables/" + table, Rows: &pb.RowSet{RowKeys: [][]byte{key}}})
			for err == nil {
				_, err = rows.Recv()
			}
			if errors.Is(err, io.EOF) {
				return nil
			} else if s := grpcstatus.Convert(err); len(s.Details()) == 0 && s.Code() != codes.DeadlineExceeded && ctx.Err() == nil {
				t.Errorf("a read at the gateway was told: %v", err) // Only a refusal for a passing cause has details.
			}
			return err
		})
	}
	r.must(readAtGateway(r.ctx, "fresh", []byte("k")))

	store.Set(store.Hang)
	early, cancel := context.WithTimeout(r.ctx, beforeTheStoreTimesOut)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer cancel()
	for i := range crowd {
		waiting.Go(func() { _, _ = cold.Get(early, rowKey(i)) })
		waiting.Go(func() { _ = readAtGateway(early, rigTable, rowKey(i)) })
		waiting.Go(func() { _, _ = cold.Increment(early, rowKey(i), "f", []byte("n"), 1) })
	}
	time.Sleep(time.Second)
	_, err := fresh.Get(early, []byte("k"))
	r.must(err)
	_, err = fresh.Increment(early, []byte("k"), "f", []byte("n"), 1)
	r.must(err)
	began := time.Now()
	r.must(readAtGateway(early, "fresh", []byte("k")))
	t.Logf("a read at the gateway took %v", time.Since(began))
	cancel()
	store.Set(nil)
	r.verify()
}

// Small writes of many callers share calls, so the put may well be another caller's.
func TestAPutDoesNotWaitWithAnAdditionThatNeedsTheBucket(t *testing.T) {
	r, store := newBucketRig(t, local.Options{Servers: 1})
	r.must(r.client.CreateTable(r.ctx, api.Schema{Name: "sums", Families: []api.Family{{Name: "f"}, {Name: "sum", Aggregate: api.Sum}}}))
	table, add := r.client.Table("sums"), api.Add("sum", nil, 0, 1)
	r.must(errors.Join(table.Apply(r.ctx, []byte("cold"), add), r.client.Flush(r.ctx, "sums")))
	r.kill("server-1") // It forgets what it has cached.
	r.restart("server-1")
	r.await("the server is back", func() error { return table.Put(r.ctx, []byte("put"), "f", nil, nil) })

	store.Set(store.Hang)
	early, cancel := context.WithTimeout(r.ctx, beforeTheStoreTimesOut)
	defer cancel()
	var batch api.Batch
	batch.Add([]byte("cold"), add)
	batch.Put([]byte("put"), "f", nil, 1000, nil)
	if err := table.Write(early, &batch); !strings.Contains(fmt.Sprint(err), "1 of 2 writes failed") {
		t.Errorf("just the put should have been acknowledged: %v", err)
	}
}

func TestNoTabletStandsStillForTheBucket(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(context.Context, *rig) error{
		"move": func(ctx context.Context, r *rig) error { return r.client.Move(ctx, rigTable, []byte("0"), "server-2") },
		"drop": func(ctx context.Context, r *rig) error {
			return r.client.DropRows(ctx, rigTable, api.Keys([]byte("0-z")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, store := newBucketRig(t, local.Options{Servers: 2})
			r.store(1)
			r.kill("server-1", "server-2") // They forget what they have cached.
			r.restart("server-1", "server-2")
			r.await("the tablet is on server-1", func() error { return r.client.Move(r.ctx, rigTable, []byte("0"), "server-1") })
			r.write(10)
			store.Set(store.Hang)
			early, cancel := context.WithTimeout(r.ctx, beforeTheStoreTimesOut)
			defer cancel()
			var changing sync.WaitGroup
			changing.Go(func() { _ = change(early, r) })
			time.Sleep(time.Second)
			r.must(r.tryWrite(early, 10))
			store.Set(nil)
			changing.Wait()
			r.verify()
		})
	}
}

// The copy has the cluster's ID, and so its folder in the bucket, but knows nothing of
// the files that have been written since.
func TestACopyOfAClustersFoldersMayNotUseItsBucket(t *testing.T) {
	r, store := newBucketRig(t, local.Options{Servers: 1})
	r.store(1)
	all := r.names(local.Master, local.Store, local.Server)
	r.kill(all...)
	var rollBacks []func()
	for _, name := range r.names(local.Master, local.Store) {
		rollBacks = append(rollBacks, r.copyFolder(name))
	}
	r.restart(all...)
	r.store(1)
	r.awaitOnlyRows(store)
	r.kill(all...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	for _, name := range r.names(local.Store) { // The copy's own, which find nothing wrong with its master.
		start(t, t.TempDir(), nil, r.node(name).Argv...)
	}
	start(t, t.TempDir(), s3test.Env(), r.node("master-1").Argv...).fails("another cluster", store.URL)
}

func TestNothingIsCollectedFromABucketThatAnotherClusterHasMarked(t *testing.T) {
	r, store := newBucketRig(t, local.Options{Servers: 1})
	r.store(1)
	folder, err := s3.Open(store.URL + "/a/prefix/" + filepath.Base(filepath.Dir(slices.Sorted(maps.Keys(store.Files(".sorted")))[0])))
	r.must(err)
	r.await("the collector has seen the mark", func() error { // Its own may land on top of it.
		r.must(folder.Put(r.ctx, "mark", []byte("tern-mark 1 1000000 OTHER\n")))
		return lacks(strings.Join(r.status().Notes, "\n"), []string{"another cluster"})
	})
	before := bytesIn(store)
	r.must(r.client.DropTable(r.ctx, rigTable))
	time.Sleep(3 * time.Second) // Several rounds.
	equal(t, "the bytes in the bucket", bytesIn(store), before)
	r.must(folder.Delete(r.ctx, []string{"mark"}))
	eventually(t, "the bucket is empty", func() bool { return bytesIn(store) == 0 })
}

func TestWritersArePacedByASlowBucket(t *testing.T) {
	const budget = 2 << 20
	r, store := newBucketRig(t, local.Options{Servers: 1, ServerArgs: []string{"--buffer-bytes=2MiB", "--log-bytes=2MiB", "--cache-bytes=1MiB"}})
	store.Set(s3test.Slow(300 * time.Millisecond))
	for range 24 {
		r.write(500)
		if unstored := int64(r.rows*1000) - bytesIn(store); unstored > 2*budget {
			t.Fatalf("%d bytes are acknowledged and not in the bucket", unstored)
		}
	}
	store.Set(s3test.Slow(20 * time.Millisecond))
	r.verify()
	r.awaitSound()
}

// A server is frozen and replaced in the middle of an upload.
func TestWhatAFencedServerUploadsIsCollected(t *testing.T) {
	t.Parallel()
	for name, rows := range map[string]int{"an object that lands late": 2000, "parts that are never joined": 10_000} {
		t.Run(name, func(t *testing.T) {
			r, store := newBucketRig(t, local.Options{Servers: 2, ServerArgs: []string{"--lease=2s"}})
			objects, err := s3.Open(store.URL)
			r.must(err)
			r.kill("server-2")
			r.write(rows)
			held, release, landed := make(chan struct{}), make(chan struct{}), make(chan int, 1)
			var caught atomic.Bool
			store.Set(func(w http.ResponseWriter, request *http.Request, pass func(http.ResponseWriter)) {
				query := request.URL.Query()
				last := request.Method == http.MethodPut && len(query) == 0 || request.Method == http.MethodPost && query.Has("uploadId")
				if !last || !strings.HasSuffix(request.URL.Path, ".sorted") || caught.Swap(true) {
					pass(w)
					return
				}
				body, _ := io.ReadAll(request.Body)
				request.Body = io.NopCloser(bytes.NewReader(body))
				close(held)
				select {
				case <-release:
				case <-r.ctx.Done():
				}
				answer := httptest.NewRecorder()
				pass(answer)
				landed <- answer.Code
				w.WriteHeader(answer.Code)
			})
			go func() { _ = r.client.Flush(r.ctx, rigTable) }()
			<-held
			r.signal(syscall.SIGSTOP, "server-1")
			unfinished := func() int {
				uploads, err := objects.Unfinished(r.ctx)
				r.must(err)
				return len(uploads)
			}
			inParts := rows > 8<<10
			equal(t, "an upload is unfinished", unfinished() > 0, inParts)

			r.restart("server-2")
			r.verify()
			r.awaitOnlyRows(store)
			eventually(t, "no upload is unfinished", func() bool { return unfinished() == 0 })
			close(release)
			equal(t, "the late request succeeded", <-landed == http.StatusOK, !inParts)
			r.signal(syscall.SIGCONT, "server-1")
			r.awaitOnlyRows(store)
			r.verify()
			r.awaitSound()
		})
	}
}

// TestChaosOnABucket adds to the faults of TestChaos an object store that fails in
// one way after another. The same rule holds: if it fails, fix the system.
func TestChaosOnABucket(t *testing.T) {
	t.Parallel()
	store := s3test.Start(t)
	var striking sync.WaitGroup
	t.Cleanup(striking.Wait)
	striking.Go(func() {
		for len(store.Files(".sorted")) == 0 && t.Context().Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
		for _, fault := range []s3test.Fault{s3test.Mute, store.Hang, s3test.Slow(200 * time.Millisecond), s3test.Drop, s3test.Overloaded} {
			time.Sleep(2500 * time.Millisecond)
			store.Set(fault)
			time.Sleep(2500 * time.Millisecond)
			store.Set(nil)
		}
	})
	chaos(t, "kill,pause,term,reshape", "--seed", "5", "--masters", "3", "--seconds", "30", "--bucket", store.URL)
	if len(store.Files(".sorted")) == 0 {
		t.Error("the bucket was not used")
	}
}
