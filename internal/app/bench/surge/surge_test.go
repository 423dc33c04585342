package surge

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/report"
)

func TestOnlyAnswersThatComeInTimeAndDuringTheSurgeCount(t *testing.T) {
	const s = time.Second
	r := record{{due: 0, wait: s}, {due: s, wait: 3 * s}, {due: 2 * s, err: errors.New("refused")}, {due: 3 * s, wait: s}, {due: 4 * s, wait: s}}
	if got := r.answered(s, 5*s); got != 2 {
		t.Errorf("got %d, want the first and the fourth", got)
	}
	if got := r.between(2*s, 3*s).p99(); got != report.Millis(deadline) {
		t.Errorf("a failure counts as %v ms", got)
	}
}

func TestItIsBackOnceAWholeSecondIsWithinTheLimit(t *testing.T) {
	var r record
	for due := time.Duration(0); due < 5*time.Second; due += 20 * time.Millisecond {
		r = append(r, outcome{due: due})
	}
	r[60].wait, r[100].wait = time.Second, time.Second // At 1.2 s and 2 s.
	if got := r.backAfter(time.Second, 5*time.Second, 50); got != 1.1 {
		t.Errorf("back after %v s", got)
	}
	if got := r.backAfter(time.Second, 3*time.Second, 50); got.Known() {
		t.Errorf("back after %v s, with no whole second left", got)
	}
}

// keptBatch keeps the keys of its rows, and fails if it is told to.
type keptBatch struct {
	keys [][]byte
	err  error
}

func (b *keptBatch) Add(row *fleet.Row)         { b.keys = append(b.keys, bytes.Clone(row.Key)) }
func (b *keptBatch) Send(context.Context) error { return b.err }

func TestTheAuditMissesEveryAcknowledgedRowAndNoOther(t *testing.T) {
	const devices = 7
	table, acked, failed := newTable("t", fleet.Fleet{Seed: 1, Devices: devices}, 1), &keptBatch{}, &keptBatch{err: errors.New("refused")}
	table.watched = nil
	for _, batch := range []*keptBatch{acked, failed, acked, failed, acked} {
		if err := table.write(t.Context(), batch, 30); !errors.Is(err, batch.err) {
			t.Fatal(err)
		}
	}
	all := slices.SortedFunc(slices.Values(slices.Concat(acked.keys, failed.keys)), bytes.Compare)
	for lost := range all {
		c := table.cursor(0, devices)
		var err error
		for _, key := range slices.Concat(all[:lost], all[lost+1:], [][]byte{{0xff}}) {
			if err = c.seek(key); err != nil {
				break
			}
			if key[0] != 0xff && !bytes.Equal(key, c.want.Key) {
				t.Fatalf("at %x, it wants %x", key, c.want.Key)
			}
		}
		if owed := slices.ContainsFunc(acked.keys, func(k []byte) bool { return bytes.Equal(k, all[lost]) }); owed != errors.Is(err, fleet.ErrWrong) {
			t.Errorf("without row %d, acknowledged %v: %v", lost, owed, err)
		}
	}
}
