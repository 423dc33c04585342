package registry

import (
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/kv/memkv"
)

// Either segment of a roll may be the one that a seal finds open, so the progress of neither may displace the other's.
func TestProgressIsKeptForBothSegmentsOfARoll(t *testing.T) {
	ctx, etcd := t.Context(), memkv.New()
	r := New(etcd)
	must := func(_ any, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	segment := func(seq uint64) Segment { return Segment{File: ids.File{Writer: 7, Seq: seq}} }
	tell := func(seq uint64, bytes int64) {
		must(r.AddProgress(ctx, segment(seq), Progress{Synced: [Copies]int64{bytes}}))
	}
	land := func(seq uint64) {
		must(etcd.Txn(ctx, nil, put(headKey(ids.Log{Writer: 7}), seq), put(segment(seq).key(), segment(seq))))
	}
	want := func(seq uint64, bytes int64) {
		known, err := r.AddProgress(ctx, segment(seq), Progress{})
		if t.Helper(); err != nil || known.Synced[0] != bytes {
			t.Errorf("segment %d has %v, want %d bytes (%v)", seq, known, bytes, err)
		}
	}
	land(2)
	tell(2, 20)
	tell(3, 30)
	tell(2, 21)
	want(2, 21)
	want(3, 30)
	land(3)
	tell(4, 40)
	tell(1, 10) // It has been trimmed.
	want(3, 30)
	want(4, 40)

	must(nil, r.ForgetLogs(ctx, 7))
	tell(5, 50)
	if left, _, err := etcd.List(ctx, progressPrefix); err != nil || len(left) > 0 {
		t.Errorf("a log that is forgotten has left %v (%v)", left, err)
	}
}
