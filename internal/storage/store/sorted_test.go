package store_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/store/storetest"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// B294. The writer never hangs up, and no seal calls this node.
func TestBugTheUploadOfAForgottenWriterNeverEnds(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	c := storetest.Start(t, registry.New(memkv.New()), rpc.TCP{}, 1)
	record, err := c.Registry.Store(ctx, c.Nodes[0].Name)
	testkit.Check(t, err)
	name := storefmt.Sorted(ids.File{Volume: 1, Writer: c.Join(), Seq: 1})
	call, err := storerpc.Put.Open(t.Context(), c.Pool, record.Addr, &storerpc.WriteRequest{To: storerpc.NodeOf(record).To, Name: name})
	testkit.Check(t, err)
	defer call.Close()
	testkit.Check(t, call.Send([]byte("the first bytes")))
	awaitUpload := func(want bool) error {
		return backoff.Until(ctx, func() error {
			entries, err := c.Nodes[0].Disk.Mount().List()
			if slices.ContainsFunc(entries, func(e disk.Entry) bool { return e.Name == name.String()+".partial" }) != want {
				return fmt.Errorf("an upload is to be under way: %t; the folder has %v", want, entries)
			}
			return err
		})
	}
	testkit.Check(t, awaitUpload(true))
	testkit.Check(t, c.Registry.Advance(ctx, name.File.Writer, registry.Alive, registry.Forgotten))
	testkit.Check(t, awaitUpload(false))
}

// watchedDisk puts a function in the place of its files' WriteBack.
type watchedDisk struct {
	disk.FS
	writeBack func(from, to int64) error
}

type watchedFile struct {
	disk.File
	writeBack func(from, to int64) error
}

func (d watchedDisk) Edit(name string) (disk.File, error) {
	f, err := d.FS.Edit(name)
	return watchedFile{f, d.writeBack}, err
}

func (f watchedFile) WriteBack(from, to int64) error { return f.writeBack(from, to) }

// startWatched returns a node, and a function that gives it a sorted file of so many MiB.
func startWatched(t *testing.T, writeBack func(from, to int64) error) (*storetest.Node, func(mib int) (storefmt.Name, error)) {
	c := storetest.Start(t, registry.New(memkv.New()), rpc.TCP{}, 1)
	node, writer := c.Nodes[0], c.Join()
	node.Kill()
	node.Wrap = func(folder disk.FS) disk.FS { return watchedDisk{folder, writeBack} }
	node.Start()
	record, err := c.Registry.Store(t.Context(), node.Name)
	testkit.Check(t, err)
	var seq atomic.Uint64
	return node, func(mib int) (storefmt.Name, error) {
		name := storefmt.Sorted(ids.File{Volume: 1, Writer: writer, Seq: seq.Add(1)})
		call, err := storerpc.Put.Open(t.Context(), c.Pool, record.Addr, &storerpc.WriteRequest{To: storerpc.NodeOf(record).To, Name: name})
		if err != nil {
			return name, err
		}
		defer call.Close()
		for range mib {
			_ = call.Send(make([]byte, 1<<20)) // Recv tells of a failure.
		}
		_ = call.Send(nil)
		if _, err = call.Recv(); errors.Is(err, io.EOF) {
			err = nil
		}
		return name, err
	}
}

// B940.
func TestBugManyArrivingFilesFillTheDevicesQueue(t *testing.T) {
	const files, mib = 8, 3
	var queued, taken atomic.Int64
	_, put := startWatched(t, func(from, to int64) error {
		if now := queued.Add(to - from); now > 2<<20 {
			t.Errorf("a log's sync would wait behind %d bytes", now)
		}
		time.Sleep(2 * time.Millisecond)
		queued.Add(from - to)
		taken.Add(to - from)
		return nil
	})
	var puts errgroup.Group
	for range files {
		puts.Go(func() error { _, err := put(mib); return err })
	}
	testkit.Check(t, puts.Wait())
	if taken.Load() != files*mib<<20 {
		t.Errorf("%d bytes were written back", taken.Load())
	}
}

// Linux reports such an error once, so the sync that follows succeeds.
func TestAFileWhoseLastWriteBackFailsLateIsNotKept(t *testing.T) {
	node, put := startWatched(t, func(_, to int64) error {
		if to < 2<<20 {
			return nil
		}
		time.Sleep(20 * time.Millisecond)
		return syscall.EIO
	})
	name, err := put(2)
	if err == nil {
		t.Error("the file was acknowledged")
	}
	entries, err := node.Disk.Mount().List()
	testkit.Check(t, err)
	if slices.ContainsFunc(entries, func(e disk.Entry) bool { return e.Name == name.String() }) {
		t.Error("the file has its name")
	}
}
