package files_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/replication"
	"github.com/terntables/tern/internal/storage/store/storetest"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

type fixture struct {
	*testing.T
	*storetest.Cluster
	ctx            context.Context
	etcd           kv.Store
	replicationMgr *replication.Manager
	client         *files.Client
	writer         ids.Incarnation
	creator        *files.Creator
}

func start(t *testing.T, stores int) *fixture {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	etcd := memkv.New()
	c := storetest.Start(t, registry.New(etcd), rpc.TCP{}, stores)
	f := &fixture{T: t, Cluster: c, ctx: ctx, etcd: etcd, replicationMgr: c.Keep(), client: c.Client(), writer: c.Join()}
	f.creator = f.client.NewCreator(f.writer)
	return f
}

func (f *fixture) must(err error) {
	if err != nil {
		f.Helper()
		f.Fatal(err)
	}
}

func contents(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func (f *fixture) tryPut(data []byte) (ids.File, error) {
	w, err := f.creator.Create(f.ctx, storerpc.Routine)
	f.must(err)
	defer w.Release()
	for piece := range slices.Chunk(data, 100_000) {
		if _, err := w.Write(piece); err != nil {
			return w.Name(), err
		}
	}
	return w.Name(), w.Finish()
}

func (f *fixture) put(data []byte) ids.File {
	f.Helper()
	name, err := f.tryPut(data)
	f.must(err)
	return name
}

func (f *fixture) read(name ids.File, want []byte) error {
	return f.Client().ReadAt(f.ctx, name, 0, make([]byte, len(want)), func(got []byte) error {
		if !bytes.Equal(got, want) {
			return errors.New("wrong bytes")
		}
		return nil
	})
}

// awaitHealed returns once every node has a whole copy.
func (f *fixture) awaitHealed(name ids.File) {
	f.Helper()
	f.must(backoff.Until(f.ctx, func() error {
		problems, err := f.replicationMgr.Audit(f.ctx, replication.Everything(), []ids.File{name})
		if len(problems) > 0 {
			return errors.New(problems[0].String())
		}
		for _, n := range f.Nodes {
			entries, _ := n.Disk.Clone().Mount().List()
			if !slices.ContainsFunc(entries, func(e disk.Entry) bool { return strings.HasSuffix(e.Name, ".sorted") }) {
				return errors.New("a copy is on its way")
			}
		}
		return err
	}))
}

func damage(n *storetest.Node, change func([]byte) []byte) {
	n.Disk.Damage(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".sorted") {
			return change(data)
		}
		return data
	})
}

func flip(data []byte) []byte {
	data[len(data)/2] ^= 1
	return data
}

func TestFinishedFilesAreOnTwoDisks(t *testing.T) {
	for i, size := range []int{0, 1, 256 << 10, 1 << 20, 5<<20 + 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			f, data := start(t, 3), contents(size)
			name := f.put(data)
			for _, n := range f.Nodes {
				n.Disk.Crash(nil)
			}
			for _, n := range f.Nodes {
				n.Kill()
				n.Start()
			}
			f.Nodes[i%3].Kill()
			f.must(f.read(name, data))
		})
	}
}

func TestFrozenNodeStallsNothing(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			f, data := start(t, 3), contents(12<<20) // More than a window and the sockets hold.
			f.Nodes[i].Freeze()
			name := f.put(data)
			f.must(f.read(name, data[:1000]))
			f.Nodes[i].Thaw()
			f.awaitHealed(name)
		})
	}
}

// Each node in turn is the one that is asked first, on a connection that was idle.
func TestAStartedReadGoesToAnotherCopy(t *testing.T) {
	for fault, inflict := range map[string]func(*storetest.Node){
		"frozen":  (*storetest.Node).Freeze,
		"damaged": func(n *storetest.Node) { damage(n, flip) },
		"short":   func(n *storetest.Node) { damage(n, func([]byte) []byte { return nil }) },
	} {
		for i := range 3 {
			t.Run(fmt.Sprint(fault, i), func(t *testing.T) {
				f, data := start(t, 3), contents(50_000)
				name := f.put(data)
				f.awaitHealed(name)
				pool := rpc.NewPool(rpc.TCP{}) // Nothing else takes its connections.
				defer pool.Close()
				client, err := files.NewClient(f.ctx, f.Registry, pool, slog.New(slog.DiscardHandler))
				f.must(err)
				for _, n := range client.View().Nodes {
					f.must(storerpc.Fetch(f.ctx, pool, n.Node, storefmt.Sorted(name), 0, 1, func([]byte) {}))
				}
				inflict(f.Nodes[i])
				defer f.Nodes[i].Thaw()
				started := client.StartRead(f.ctx, name, 0, len(data))
				if started == nil {
					t.Fatal("the read was not started")
				}
				got := make([]byte, len(data))
				f.must(started.Finish(got, func(p []byte) error {
					if !bytes.Equal(p, data) {
						return errors.New("wrong bytes")
					}
					return nil
				}))
				if !bytes.Equal(got, data) {
					t.Error("the bytes are wrong")
				}
			})
		}
	}
}

func TestReadsShareACallAndOutliveItsNode(t *testing.T) {
	for fault, inflict := range map[string]func(*storetest.Node){
		"none":    func(*storetest.Node) {},
		"frozen":  (*storetest.Node).Freeze,
		"dead":    (*storetest.Node).Kill,
		"damaged": func(n *storetest.Node) { damage(n, flip) },
		"short":   func(n *storetest.Node) { damage(n, func([]byte) []byte { return nil }) },
	} {
		for faulty := range 3 {
			t.Run(fmt.Sprint(fault, faulty), func(t *testing.T) {
				const reads, abandoned = 5, 2
				f, data := start(t, 3), contents(50_000)
				var names []ids.File
				for i := range reads {
					names = append(names, f.put(data[i:]))
					f.awaitHealed(names[i])
				}
				pool := rpc.NewPool(rpc.TCP{}) // Nothing else takes its connections, of which it has one to each node.
				defer pool.Close()
				client, err := files.NewClient(f.ctx, f.Registry, pool, slog.New(slog.DiscardHandler))
				f.must(err)
				for _, n := range client.View().Nodes {
					f.must(storerpc.Fetch(f.ctx, pool, n.Node, storefmt.Sorted(names[0]), 0, 1, func([]byte) {}))
				}
				ctx := files.WithSharedCalls(f.ctx)
				var started []files.StartedRead
				for i, name := range names {
					if started = append(started, client.StartRead(ctx, name, int64(i), 40_000+i)); started[i] == nil {
						t.Fatalf("read %d was not started", i)
					}
				}
				inflict(f.Nodes[faulty])
				if fault == "frozen" {
					defer f.Nodes[faulty].Thaw()
				}
				started[abandoned].Abandon()
				for i, read := range slices.Backward(started) {
					if i == abandoned {
						continue
					}
					got, want := make([]byte, 40_000+i), data[2*i:][:40_000+i]
					f.must(read.Finish(got, func(p []byte) error {
						if !bytes.Equal(p, want) {
							return errors.New("wrong bytes")
						}
						return nil
					}))
					if !bytes.Equal(got, want) {
						t.Errorf("the bytes of read %d are wrong", i)
					}
				}
			})
		}
	}
}

func TestANodeAnswersSeveralRangesWholeOrNotAtAll(t *testing.T) {
	f, data := start(t, 3), contents(1000)
	name := f.put(data)
	f.awaitHealed(name)
	pool, node := rpc.NewPool(rpc.TCP{}), f.client.View().Volumes[0].Nodes[0]
	defer pool.Close()
	read := func(more ...storerpc.SortedRange) (got []byte, _ error) {
		call, err := storerpc.Read.Open(f.ctx, pool, node.Addr, &storerpc.ReadRequest{To: node.To, Name: storefmt.Sorted(name), Offset: 7, Bytes: 3, More: more})
		f.must(err)
		err = storerpc.FinishFetch(call, func(p []byte) { got = bytes.Clone(p) })
		return got, err
	}
	if got, err := read(storerpc.SortedRange{File: name, Offset: 500, Bytes: 20}); err != nil || !bytes.Equal(got, slices.Concat(data[7:10], data[500:520])) {
		t.Errorf("two ranges gave %d bytes, and %v", len(got), err)
	}
	for _, c := range []struct {
		more []storerpc.SortedRange
		want errs.Kind
	}{
		{[]storerpc.SortedRange{{File: name, Offset: 900, Bytes: 5000}}, errs.Corrupt},
		{[]storerpc.SortedRange{{File: ids.File{Volume: name.Volume}, Bytes: 1}}, errs.NotFound},
		{[]storerpc.SortedRange{{File: name, Bytes: storerpc.MaxSharedBytes}}, errs.Invalid},
		{[]storerpc.SortedRange{{File: name, Bytes: -1}}, errs.Invalid},
		{make([]storerpc.SortedRange, storerpc.MaxSharedReads), errs.Invalid},
	} {
		if _, err := read(c.more...); !errs.Is(err, c.want) {
			t.Errorf("%v gave %v, want %v", c.more, err, c.want)
		}
	}
}

func TestOneCopyIsNotEnough(t *testing.T) {
	f := start(t, 3)
	f.put(nil)
	f.Nodes[0].Kill()
	f.Nodes[1].Disk.Fail(errors.New("bad sector"))
	if _, err := f.tryPut(contents(1000)); err == nil {
		t.Fatal("finished with one copy")
	}
}

func TestDamagedCopiesAreSkippedAndRepaired(t *testing.T) {
	for good := range 3 {
		t.Run(fmt.Sprint(good), func(t *testing.T) {
			f, data := start(t, 3), contents(2<<20)
			name := f.put(data)
			f.awaitHealed(name)
			rotten, other := f.Nodes[(good+1)%3], f.Nodes[(good+2)%3]
			damage(rotten, flip)
			if good == 0 {
				damage(other, func(data []byte) []byte { return data[:100] })
			} else {
				other.Kill()
				other.Disk = disk.NewMemory()
				other.Start()
			}
			f.must(f.read(name, data))
			f.awaitHealed(name)
			f.Nodes[good].Kill()
			rotten.Kill()
			f.must(f.read(name, data))
		})
	}
}

func TestRotDoesNotSpread(t *testing.T) {
	f, data := start(t, 3), contents(1000)
	name := f.put(data)
	f.awaitHealed(name)
	for _, n := range f.Nodes {
		damage(n, flip)
	}
	if err := f.read(name, data); !errs.Is(err, errs.Corrupt) {
		t.Fatalf("got %v, want corruption", err)
	}
	if problems, err := f.replicationMgr.Audit(f.ctx, replication.Everything(), []ids.File{name}); len(problems) != 3 || problems[0].Sound != 0 {
		t.Fatalf("got %v, %v", problems, err)
	}
	damage(f.Nodes[2], flip)
	f.awaitHealed(name)
	f.Nodes[2].Kill()
	f.must(f.read(name, data))
}

func TestDeadWriterCreatesNothing(t *testing.T) {
	f := start(t, 3)
	f.put(nil)
	f.must(f.Registry.Advance(f.ctx, f.writer, registry.Alive, registry.Dead))
	for _, n := range f.Nodes {
		n.Kill()
		n.Start()
	}
	f.creator = f.Client().NewCreator(f.writer)
	if _, err := f.tryPut(nil); !errs.Is(err, errs.Fenced) {
		t.Fatalf("got %v, want a fence", err)
	}
}

func TestCollection(t *testing.T) {
	f := start(t, 5)
	kept, doomed := f.put(contents(10)), f.put(contents(10))
	abandoned, err := f.creator.Create(f.ctx, storerpc.Routine)
	f.must(err)
	_, err = abandoned.Write(contents(1 << 20))
	f.must(err)
	seq := abandoned.Name().Seq
	if next, open := f.creator.Writing(); next <= seq || !slices.Equal(open, []uint64{seq}) {
		t.Fatalf("writing %d and %v, want only %d open", next, open, seq)
	}
	abandoned.Release()
	if _, open := f.creator.Writing(); len(open) > 0 {
		t.Fatalf("%v are still open", open)
	}
	f.must(backoff.Until(f.ctx, func() error {
		f.must(f.replicationMgr.Delete(f.ctx, []ids.File{doomed}))
		listed, err := f.replicationMgr.List(f.ctx, replication.Everything())
		copies := 0
		var status wire.Status
		f.replicationMgr.Status(f.ctx, &status)
		for _, s := range status.Stores {
			held, _ := f.replicationMgr.Held(f.ctx, s.Name) // One that does not answer has none.
			copies += held.Files
		}
		if !slices.Equal(listed.Files, []ids.File{kept}) || copies != 3 {
			return fmt.Errorf("listed %v, in %d copies", listed, copies)
		}
		return err
	}))
}

// deaf is a registry whose watches never tell of a change.
type deaf struct{ kv.Store }

func (deaf) Watch(ctx context.Context, _ string, _ kv.Revision) iter.Seq[[]kv.Entry] {
	return func(func([]kv.Entry) bool) { <-ctx.Done() }
}

func TestFileIsNotFinishedOnNodesThatHaveBeenReplaced(t *testing.T) {
	f := start(t, 3)
	f.put(nil)
	stale, err := files.NewClient(f.ctx, registry.New(deaf{f.etcd}), f.Pool, slog.New(slog.DiscardHandler))
	f.must(err)
	f.creator = stale.NewCreator(f.Join())
	f.put(nil)
	for _, v := range stale.View().Volumes {
		moved := v.Record()
		moved.Stores[0], moved.Stores[1] = "elsewhere", "far away"
		f.must(f.Term.ChangeVolume(f.ctx, v.Record(), moved))
	}
	if _, err := f.tryPut(nil); !errs.Is(err, errs.Unreachable) {
		t.Fatalf("got %v for a file that is on one node of its volume", err)
	}
}

func TestEmptierNodeGetsMoreNewFiles(t *testing.T) {
	f := start(t, 6)
	for _, n := range f.Nodes {
		n.Kill()
		n.Capacity = 40 << 20
		if n != f.Nodes[0] {
			ballast, err := n.Disk.Mount().Edit("999-1-1.sorted")
			f.must(err)
			_, err = ballast.WriteAt([]byte{0}, 16<<20)
			f.must(err)
		}
		n.Start()
	}
	client, picks := f.Client(), map[string]int{}
	for range 600 {
		v, err := client.Pick(f.ctx)
		f.must(err)
		for _, n := range v.Nodes {
			picks[n.Name]++
		}
	}
	for name, count := range picks {
		if most := picks[f.Nodes[0].Name]; name != f.Nodes[0].Name && (count >= most || count < most/3) {
			t.Fatalf("of 600 files, the nodes got %v", picks)
		}
	}
}

func TestANodesFilesAreSpreadOverItsVolumes(t *testing.T) {
	const nodes, each = 12, 1000
	f := start(t, nodes)
	client, picks := f.Client(), map[string]map[ids.Volume]int{}
	for range nodes * each / registry.Copies {
		v, err := client.Pick(f.ctx)
		f.must(err)
		for _, n := range v.Nodes {
			if picks[n.Name] == nil {
				picks[n.Name] = map[ids.Volume]int{}
			}
			picks[n.Name][v.ID]++
		}
	}
	for name, byVolume := range picks {
		total, most := 0, 0
		for _, count := range byVolume {
			total, most = total+count, max(most, count)
		}
		if total < each*8/10 || total > each*12/10 || most > total/3 {
			t.Errorf("%s got %d files, by volume %v", name, total, byVolume)
		}
	}
}
