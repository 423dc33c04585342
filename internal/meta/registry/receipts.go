package registry

// A stamp covers a change only if the records still had the change when the stamp was written. An outside etcd may be
// restored between the two. A table's or token's own key cannot show that, since a later call may have replaced it.
// So each such change also writes a key that only its call uses, and the call looks for that receipt after its stamp.

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// receiptKeys has the keys of a term that no call is using, and that no write in flight can change.
type receiptKeys struct {
	mu    sync.Mutex
	idle  []string
	count uint64
}

func (k *receiptKeys) take() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	if last := len(k.idle) - 1; last >= 0 {
		key := k.idle[last]
		k.idle = k.idle[:last]
		return key
	}
	k.count++
	return keyspace.Numbered(keyspace.ReceiptsPrefix, k.count)
}

func (k *receiptKeys) release(key string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.idle = append(k.idle, key)
}

// receipted begin the keys that commands change.
var receipted = []string{
	keyspace.TablesPrefix, keyspace.TokensPrefix, keyspace.SettingsKey, keyspace.InstancesKey, keyspace.DrainingPrefix,
	keyspace.OffsiteKey, keyspace.SourcesPrefix, keyspace.StoresPrefix, keyspace.DeletesHeldKey, keyspace.StreamsPrefix, keyspace.ReplicasPrefix,
}

// Receipts are those of one call's changes to those keys.
type Receipts struct {
	term *Term

	mu      sync.Mutex
	written []kv.Op
}

type receiptsKey struct{}

// WithReceipts returns a context with which those changes leave receipts. Call Release when the context is no longer used.
func (t *Term) WithReceipts(ctx context.Context) (context.Context, *Receipts) {
	r := &Receipts{term: t}
	return context.WithValue(ctx, receiptsKey{}, r), r
}

func (t *Term) txnWithReceipt(ctx context.Context, conditions []kv.Unchanged, ops []kv.Op) (kv.Revision, error) {
	r, wanted := ctx.Value(receiptsKey{}).(*Receipts)
	if !wanted || len(ops) == 0 || !slices.ContainsFunc(receipted, func(prefix string) bool { return strings.HasPrefix(ops[0].Key, prefix) }) {
		return t.kv.Txn(ctx, conditions, ops...)
	}
	receipt := put(t.receipts.take(), rand.Text())
	receipt.Lease = t.lease
	revision, err := t.kv.Txn(ctx, conditions, append(slices.Clip(ops), receipt)...)
	switch {
	case err != nil: // The write may yet land, so its key is not used again.
	case revision == 0:
		t.receipts.release(receipt.Key)
	default:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.written = append(r.written, receipt)
	}
	return revision, err
}

// Check fails unless the records have every change that was reported as made. Call it after Stamp.
func (r *Receipts) Check(ctx context.Context) error {
	r.mu.Lock()
	written := slices.Clone(r.written)
	r.mu.Unlock()
	for _, receipt := range written {
		found, err := r.term.kv.Get(ctx, receipt.Key)
		if err != nil {
			return err
		}
		if !bytes.Equal(found.Value, receipt.Value) {
			return errs.New(errs.NotServing, "the masters' records have gone back, or this master no longer leads")
		}
	}
	return nil
}

// Release lets other calls use the keys.
func (r *Receipts) Release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, receipt := range r.written {
		r.term.receipts.release(receipt.Key)
	}
	r.written = nil
}
