package wal_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/wal"
)

// withoutDataLog times out when it is asked for the segments of a data log, which therefore cannot be fenced.
type withoutDataLog struct{ kv.Store }

func (s withoutDataLog) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	if strings.Contains(prefix, "/segments/") && strings.HasSuffix(prefix, fmt.Sprintf("/%d/", ids.DataGroup)) {
		time.Sleep(300 * time.Millisecond)
		return nil, 0, errFlaky
	}
	return s.Store.List(ctx, prefix)
}

// B40. A drop passes over a server that is only in doubt. The catalog's log says nothing of the other, which may be on other nodes.
func TestBugOneLogInDoubtCountsAsTheFenceOfBoth(t *testing.T) {
	f := start(t, 3, large)
	f.write(1)
	log, client := ids.Log{Writer: f.log.Writer, Group: ids.CatalogGroup}, f.Client()
	writer, err := wal.Open(f.ctx, wal.Config{
		Log: log, Files: client, Creator: client.NewCreator(log.Writer), Registry: f.Registry, SegmentBytes: large, Logger: slog.New(slog.DiscardHandler),
	})
	f.must(err)
	f.must(writer.Wait(f.ctx, writer.Append(payload(1))))
	writer.Close()
	f.writer.Close()
	segments, err := wal.Segments(f.ctx, f.Registry, log)
	f.must(err)
	for _, n := range f.Nodes {
		n.Kill()
		_ = n.Disk.Mount().Remove(storefmt.Segment(segments[0].File, log.Group).String()) // The third may not have it.
		n.Start()
	}
	f.declareDead()
	if err := wal.Seal(f.ctx, registry.New(withoutDataLog{f.etcd}), f.Client(), log.Writer); err == nil || wal.OnlyInDoubt(err) {
		t.Errorf("before the data log is fenced: %v", err)
	}
	err = f.trySeal()
	if f.wantKind(err, errs.Corrupt); !wal.OnlyInDoubt(err) {
		t.Errorf("after it has been: %v", err)
	}
}
