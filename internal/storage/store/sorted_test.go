package store_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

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
